# An outdated `authority.yaml` puts a retired authority back into the files

Status: fixed.

**Found by** a model, testing the fixes to the cluster. `retire coordinators` with an old `authority.yaml` gave `worker.yaml` a certificate of the retired workers' authority, and put that into each coordinator's file.

**Cause.** A rotation wrote both authorities into the files, and had compared only the named one with the cluster's.

**Fix.** It changes only what the named authority signs. `cluster add` and `replace` had the same mistake, and now refuse a file with a key that the cluster does not trust.

Refusing in `rotate` too would leave no way out for an operator whose copies of both keys are outdated.

**Cost.** None.

**Test.** `AccessTest.anOutdatedCopyOfTheKeysBringsNoRetiredAuthorityBack` and `LandmarkStepsTest.outdatedKeysMakeNoNewcomersFile`.
