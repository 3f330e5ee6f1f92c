# The guard dropped events that were read again across a pause

Status: fixed.

**Found by** a model, testing the fixes to the guard on real Flink. A deployment read the last five minutes of one day and the first five of the next, and then a backlog. All 600 old events were too late.

**Cause.** [A rule for sorted stragglers](sorted-stragglers-refute-sound-watermark.md) kept the watermark if old records were sparse, by the span between their quartiles. The night stretched that span.

**Fix.** The rule is undone: 33 records that are too late before one is ahead refute the watermark again. The median gap was considered instead, but a trickle of events in the night would stretch that too.

**Cost.** The older bug is open again.

**Test.** `FirstRecordsTest.oldEventsOnBothSidesOfAPauseRefuteIt`.
