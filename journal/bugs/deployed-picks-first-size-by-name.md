# A gate upgraded from whichever size sorted first

Status: fixed.

Found by a model, testing the gate. Commit `v1` ran at the sizes `pr` and `nightly`, and the second drew larger amounts. Every later gate at `pr` met `v1@nightly`, took it for another contract, and tested no upgrade.

**Cause.** A mark names one label, and the command looked no further.

**Fix.** The command looks among the pipeline's runs for the deployed revision at its own size. If there is none, it upgrades from the marked size, [whatever its contract](../upgrades-across-contracts.md). A rerun of `v1@pr` while `v1@nightly` is marked is known for the deployed commit's own gate in the same way. Asking the user to mark one size was dropped: gates at the other sizes would still have had the wrong one.

**Cost.** One request for each hundred runs since the deployed one, or of the whole pipeline if it never ran at that size.

**Test.** `DeployedIT.aGateUpgradesFromTheDeployedCommitAtItsOwnSize`.
