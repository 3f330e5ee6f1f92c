# A job that windowed by the wrong timestamp field passed

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. With `time` and `settledAt` in one schema, a job that took `settledAt` passed 24 of 24
trials.

**Cause.** Every field of the kind `time` held the event's own time.

**Fix.** Each time but the input's `time` lies from 256 ms to three days before or after the event's. Every power of two is equally
likely, so the generator need not know the window's length.

**Test.** `SchemaValuesTest.aSecondTimeHasValuesOfItsOwn`.

**Cost and limits.** It also holds for a field that is described as `time`, which the manual called the event's time: in JSON that is
the only way to have a second time, so the hole would have stayed. To write the event's time twice, map it.
