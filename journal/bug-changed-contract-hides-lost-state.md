# State that is lost quietly goes unseen if the contract changes too

Status: open.

Found by a model, mending the gate. A commit changes a formula, and gives its window another uid under `ignore-unclaimed-state`. Production would lose the open windows. The gate passes, and lists "rows across the upgrade" as not checked. A renamed state descriptor should do the same; that was not run.

**Cause.** A window that both releases have added to is right under neither contract, so [only the restore is tried](upgrades-across-contracts.md). Flink raises no error for this loss.

**What was considered.** Failing every restore that drops state would fail a commit that removes an input on purpose. Telling the two apart needs a rule for which state the new contract still rests on, and a spec has none.

**Until then,** change the contract and the state's names in separate deployments.

**Test.** `ChangedContractIT.stateThatIsDroppedUnderAnotherContractGoesUnseen`, which is expected to fail.
