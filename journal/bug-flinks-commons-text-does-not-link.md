# Flink 1.20's Commons Text does not link

Status: open.

**Found by** a model, testing the fixes to trials.

**Kind:** a right job is stopped. 0.7.0 has it too, as a false crash-loop.

**Promise:** the deployed jar runs unchanged.

**Job:** calls StringEscapeUtils of the Commons Text that flink-core 1.20.3 brings.

**Happens:** INCONCLUSIVE, "The job does not link against Flink 1.20.3 (NoSuchMethodError ... lang3.Range.of)".

**Cause:** packaging. flink/1.20 holds commons-text-1.15.0 (the version in trial/spec/pom.xml) beside Flink's commons-lang3-3.12.0. Flink 1.20.3 has commons-text 1.10.0.

**Control:** without the call the job passes.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run trial-fixes/flinks-commons-text-does-not-link` shows it on the packaged product.
