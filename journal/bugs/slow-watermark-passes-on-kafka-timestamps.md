# Slow watermarks passed if event time was the record's timestamp

Status: fixed.

**Found by** a model, trying right jobs and their twins. The job waited two minutes for the contract's 5 s.

**Cause.** The rule took an input with no `time` for one with no event time.

**Fix.** It also applies if the contract's window or join reads the input, or the input states a disorder.

**Test.** `WatermarkLagTest.eventTimeMayBeTheRecordsOwnTimestamp`.
