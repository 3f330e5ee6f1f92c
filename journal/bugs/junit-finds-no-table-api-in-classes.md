# JUnit found no Table API in a folder of classes

Status: fixed.

Found by a model, testing the gate. `@TidemarkTest` refused the `flink-sql` example from `target/classes`, for want of a planner. The same classes passed from a jar.

**Cause.** `NamedFlinkClasses` skipped all that was no file, and so chose the Flink release and its parts from nothing.

**Fix.** It reads folders too.

**Test.** `NamedFlinkClassesTest.aFolderOfClassesIsReadLikeAJar`.
