# An unkeyed process function made wrong rows inconclusive

Status: fixed.

**Found by** a model, reading what earlier fixes had left. A job with no event time lost rows under a query, and late resends were its excuse.

**Cause.** Only a keyed operator was seen to ask for its watermark, so any other process function was taken to.

**Fix.** The job's calls of `currentWatermark` are rewritten to say so. That covers unkeyed process functions of one or two inputs, and with a broadcast. An operator of the job's own still counts as a reader: it is handed each watermark.

**Cost.** One thread-local read for each such call.

**Test.** `ExcusesIT.lateEventsExcuseAnUnkeyedFunctionOnlyIfItAsksForItsWatermark`.
