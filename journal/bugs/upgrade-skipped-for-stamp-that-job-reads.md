# A build with another stamp was taken for the deployed one

Status: fixed.

Found by a model, testing the gate. A job put `build.number` into a uid. Build 42 could not restore the state of build 41, and passed as "this very build".

**Cause.** The two builds were compared without their stamps.

**Fix.** A build is the deployed one only if its stamps are the same too. Asking whether the job reads them was dropped: the upgrade's trials answer that with no guess.

**Cost.** A commit that changes only a stamp runs upgrade trials.

**Test.** `DeployedIT.aBuildWithAnotherStampIsNotTheDeployedOne`.
