# The guard gave up its watermark when an option changed that the assigner does not read

Status: fixed.

**Found by** a model, testing the guard on real Flink. An assigner's lambda held all of the job's options and read one. A deployment that changed another restored no watermark, so a too-late event could reopen a window.

**Cause.** The whole map was part of the digest.

**Fix.** If the code does nothing with a map, `Properties`, a `ParameterTool` or a `Configuration` but ask for literal names, only those entries count.

**Cost.** After one computed name, or any other use, all entries count as before: a wrong guess would drop events.

**Test.** `StampsTest`.
