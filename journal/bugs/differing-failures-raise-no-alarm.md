# Failures that all differed could raise no alarm

Status: fixed.

Found by a model, [running a leaking job 30 times](alarm-loses-its-event.md). All runs failed, but one had no alarm. No release had this.

**Cause.** A seed that fails four times is believed whatever its digests. The leader saved the fourth execution and forgot the other three, though they had shown that the job does not replay.
So the alarm rested on one recheck, which can agree by chance. The job dropped one of 2,000 records, by its process id. That run's logs are gone, so this is the one path that was found, and not a trace of it.

**Fix.** One of the other failures is saved beside the verdict, which raises the alarm. Asking also that no single machine could account for them missed the case of two workers, of which one ran three. The recheck still runs, and finds the event.
A leak with so few values that two witnesses agree can still fail with no alarm, [as it looks like a sick machine](sick-machine-is-believed-alone.md).

The tests' job now drops about 60 records by what it leaks, so its executions cannot agree by chance.

**Cost.** One more saved execution for such a seed.

**Test.** `ConfirmedFindingsTest.failuresThatAllDifferRaiseAnAlarmThoughTheRecheckAgrees`.
