# The deployed jar was held to the new commit's model

Status: fixed.

Found by a model, testing the gate. A commit raised a fee in the job and in its model. Each commit was right, and the gate failed with `wrong-total`.

**Cause.** A spec holds a model's name and not its code, so the contracts looked the same.

**Fix.** [A trial decides whether the deployed release keeps the contract](../upgrades-across-contracts.md). That page has the cost. The fix of a deployed bug, which failed for the same reason, now passes too.

**Test.** `ChangedContractIT.theFixOfADeployedBugPassesAndANewBugFails`, in which two equal specs also ask what the deployed jar does not do.
