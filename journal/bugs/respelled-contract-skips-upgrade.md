# A contract in another spelling turned the upgrade off

Status: fixed.

Found by a model, testing the gate. A commit changed a window's uid, and wrote `sum( cents )` for `sum(cents)`. It passed, with one line that said that the deployed commit had another contract.

**Cause.** Contracts were compared as text. On any difference the previous release was dropped, and that gap barred no pass.

**Fix.** The deployed release is never dropped. [A trial decides whether the deployed release keeps the contract](../upgrades-across-contracts.md), and the restore is tried either way. That page has the cost.

**Test.** `ChangedContractIT`. `DeployedIT` expected the pass of a commit with another uid and another range of amounts, and now expects its failure.
