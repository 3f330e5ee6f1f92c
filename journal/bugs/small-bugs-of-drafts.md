# Four small bugs of drafts and recordings

Status: mended in 0.9.0.

Found by models, testing public jobs and jobs written after public reports.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A `main` that reads optional settings from PostgreSQL ended in "A bound connector was used outside a task" | The hook in the driver asked the running task for its database | With no task, the hook leaves the settings alone. The driver's socket is then refused like any other of `main` | `DriverCallsTest` |
| `main` failed for want of a variable, and `init` showed an error about a path that nobody gave | `init` makes up options until the job starts, and showed only the last error | It shows the error from before its first guess, and then the last | `ClusterDefaultsTest` |
| A draft said Flink 1.8, or 1.20 for a job on 2.3 | It read every POM in the jar. A library's, or the guard's, was the only one with `flink.version` | It reads only a POM of the job's group, or with the jar's name | `JobJarsTest` |
| A right job on a recording of six hours was inconclusive, as its rows were "stamped over an hour ahead" | Under `compare` a recording is played faster, so that no partition goes idle. The wall clock is not | A stamp must also be an hour ahead of when the newest record so far was really written | `PacesTest` |

For the last, running the wall clock faster too was ruled out. A source's idleness goes by that clock, so the partitions would go idle again.

The first fix took "no task" to mean "in `main`". But a library's timers run between steps, with no task either, and HikariCP's opens spare connections there. The driver then reached for the network, and a right job was inconclusive, which `ConnectionPoolIT` showed. The hook now asks what the referee asks: whether the client's disk is mounted. A connection between steps fails as it did before, without a socket, and the pool opens one when a task borrows it.
