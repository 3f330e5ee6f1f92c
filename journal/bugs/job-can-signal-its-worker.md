# A hostile job could signal its worker's processes

Status: fixed.

Found by a model, reading the workers' code. Code that got out of the JVM's sandbox could kill or pause the agent and other runners. That cost time, and no verdict.

**Cause.** Runners had [no PID namespace](../isolating-runners.md).

**Fix.** Each has one. A shell is its first process, since that must collect PostgreSQL's orphans. `RunnerProcess` finds the JVM below it, whose CPU time, memory and open files the supervisor reads.

Two things were not as expected. If its child is killed, `unshare` 2.38 exits with 1, which would have been blamed on the trial. So the shell never exits so itself.
And Linux mounts no new `/proc` where the old one is partly covered, as in a container. There a runner still sees other processes, but has no number to signal them by.

**Cost.** Two small processes more for each runner.

**Test.** `IsolationTest`, which also kills each of the three processes, and covers part of `/proc`. No real container was tried.
