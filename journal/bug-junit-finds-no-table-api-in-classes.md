# JUnit finds no Table API in a folder of classes

Status: open.

**Found by** a model, testing the gate.

**Kind:** false fail.

**Promises:** a seed is the same trial in JUnit as on the command line. Needs mvn. @TidemarkTest, with its default packaged = false, tests the release's flink-sql example
from target/classes.

**Expected:** it passes, as the same classes do from a jar.

**Happens:** the job is refused, since its host has no SQL planner. That holds for any job that uses the Table API.

**Cause:** NamedFlinkClasses.in keeps only Files::isRegularFile, so it skips folders of classes. FlinkReleases.choose then sees no TableEnvironment, and leaves out
flink/VERSION/table. It picks the Flink release without them too.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run gate/junit-finds-no-table-api-in-classes` shows it on the packaged product.
