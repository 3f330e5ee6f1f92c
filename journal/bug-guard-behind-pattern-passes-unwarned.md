# A short run misses that the guard forgets its watermark behind a topic pattern

Status: open.

**Found by** a model, testing the fixes to the guard and the sinks.

**Kind:** false pass, in short runs. New in 16e2c1ed: with 0.7.0 the job is right, and passes 100 of 100. Behind setTopicPattern the guard now forgets its watermark at
EVERY deployment. Trials see that in 2 seeds of 100.

**Happens:** 16 trials pass with "proved ... lateness", and nothing names the guard. In 100, two fail with window-reopened, and that output does not name
tidemark.guard.unchanged-sources either.

**Cause:** Inputs.add draws its UUID in main, which a trial runs again only at a resubmission in half of the seeds. No hazard reads Inputs.names.

**Control:** listed topics pass 100.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run guard-fixes/guard-behind-pattern-passes-unwarned` shows it on the packaged product.
