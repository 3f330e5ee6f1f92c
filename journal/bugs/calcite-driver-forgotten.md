# A query could not be compiled after a trial whose job used JDBC

Status: fixed in 0.6.0.

Found by the project's own tests: all of `QueryIT` failed with "No suitable driver found for jdbc:calcite:" in a build in which it shared its JVM with a JDBC test. A warm runner would have refused a right spec in the same way.

**Cause.** A trial that touches `DriverManager` empties it, so that no driver leaks into the next trial. Calcite registers its own driver only once, when its class is loaded, and finds itself through `DriverManager`.

**Fix.** `Query` registers the driver before it plans.

**Test.** `QueryIT.aQueryCompilesAfterATrialWhoseJobUsedJdbc`.
