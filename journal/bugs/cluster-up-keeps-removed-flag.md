# `cluster up` gave its workers an option that is gone

Status: fixed.

**Found by** a model, testing the operator's tools. A folder that 0.7.0 had made with `--warm-up SPEC` did not come up, though the option was left out.

**Cause.** The folder remembers its workers' options, and a bare repeat uses them again.

**Fix.** That option is dropped when the folder's plan is read.

**Cost.** None.

**Test.** `UpCommandTest.anEarlierReleasesPlanGivesWorkersOnlyOptionsThatTheyTake`.
