# One pipeline's time zone reached another's verdict

Status: fixed.

Found by a model, testing the workers. Pipeline A, in Tokyo, touched `SystemUtils` of the Commons Lang that Flink brings. Pipeline B, in UTC, then read Tokyo from it, and failed for good.

**Cause.** That class was initialised once in a runner's life, with the properties of whichever commit came first.

**Fix.** [No runner serves two commits](../one-commit-per-runner.md), which has the cost. Between one commit's seeds, [the library is reset](flinks-guava-keeps-old-enum.md).

**Tests.** `CleanRunnerIT`, `HostClassesTest`.
