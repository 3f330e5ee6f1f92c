# A script's number of keys counted as another contract

Status: fixed.

Found by a model, testing the gate. A script keyed by a `BIGINT` ran at two sizes. A commit that changed its plan passed at the smaller, with no upgrade tried.

**Cause.** A numeric key's range follows `workload.keys`, and ranges were compared as terms of the contract. The comparison had an exception for text keys only.

**Fix.** A second exception would have left the next one to find. Fields are no longer compared at all. [A trial decides whether the deployed release keeps the contract](../upgrades-across-contracts.md). That page has the cost.

**Test.** `DeployedIT.aPullRequestThatPassedAloneIsNotTakenForProduction` changes the keys, and a range.
