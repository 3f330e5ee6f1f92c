# A main method that submitted two jobs passed on the first

Status: fixed in 0.6.0.

Found by a model, using the product. After `executeAsync`, `main` submitted a second job that wrote the same topic. On Flink each total came twice.

**Cause.** The host unwound `main` at any submission of a DataStream job. That is right only for `execute`, which does not return.

**Fix.** After `executeAsync`, `main` goes on, and a second job is refused as under SQL. The client answers for its id and status, since a log line or a wait for `RUNNING` between the two would otherwise have hidden the second.
A `main` that then exits, waits on a latch, joins a thread or sleeps in a loop is unwound, and passes as it did.

**Tests.** `MachineHazardsIT.aSecondJobIsRefused`, and `theTwinPasses` for the ways to wait.

**Cost.** What `main` does after `executeAsync` now runs, so one that starts a thread or writes a file there is refused, with that reason.

**Left.** A second job after a blocking `execute` of a bounded one is still not seen.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.
