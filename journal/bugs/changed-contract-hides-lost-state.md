# State that was lost quietly went unseen if the contract changed too

Status: fixed.

Found by a model, mending the gate. A commit changed a formula, and gave its window another uid under `ignore-unclaimed-state`. Production would have lost the open windows, and the gate passed. A renamed state descriptor did the same, with no setting.

**Cause.** A window that both releases have added to is right under neither contract, so [only the restore is tried](../upgrades-across-contracts.md). Flink raises no error for this loss.

**Fix.** `RenamedState` looks for a pair: state that the new release leaves behind, and its like that starts empty. That is a dropped operator and a new one with the same name or a keyed state in common, or two states of one operator. The trial is then inconclusive, and names both.
It does not fail, since a team may mean to start that state anew, and no row can tell.

| Dropped | Why |
|---|---|
| Barring every restore that drops state | A commit may remove an input on purpose |
| Comparing the rows' lineage with that of each release alone | A changed filter changes it too, and so does which events are late |

**Cost.** A commit that removes one window and adds another must be gated without the flag, or be made in two steps. State that moves to an operator with another name and other states is taken for removed.

**Test.** `ChangedContractIT.stateThatStartsAgainUnderAnotherNameBarsAPass`. A source with a new uid was already barred by a hazard.
