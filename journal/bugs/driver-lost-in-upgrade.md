# A JDBC job failed in an upgrade, for lack of a driver

Status: fixed in 0.6.0.

**Found by:** a model, while it wrote the test of the JDBC example's fence.

**How it showed.** With `pipeline.previous`, the JDBC example ended in `crash-loop` after an upgrade: "No suitable driver found". It did so in the seeds that keep static fields over a restart.

**Cause.** The JDK looks for drivers once in a process. Each release has a class loader, and so a driver, of its own.

**Fix.** A call of `DriverManager` from another release makes it look again.

**Test.** `JdbcIT.theFenceLetsRowsFromBeforeItBeUpdated`, which failed so.

**What is left.** A real session cluster has the same trouble with a driver in the job's jar. It stops the job in plain sight, and a spec does not say how its job is deployed.
