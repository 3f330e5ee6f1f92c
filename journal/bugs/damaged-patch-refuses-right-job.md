# A damaged JDK patch refused a right job

Status: fixed.

Found by a model, testing the workers. The patch was damaged while a runner waited for its first trial. The runner died, and the run ended with "The pipeline could not be loaded".

**Cause.** The patch was checked only when a runner started, but the JVM reads it class by class. One runner's refusal was the worker's.

**Fix.** After each answer, the patch must be sound and the same file, or the request goes to a new runner. A worker repeats every refusal in a new runner before it reports it.
Failing to read Flink's own jars is now the machine's failure, and not bad input.

**Cost.** A checksum of the patch for each trial, and one more JVM for each refusal on a cluster.

**Test.** `CleanRunnerIT`.
