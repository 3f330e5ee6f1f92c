# A commit that deleted a removed input's codec was inconclusive

Status: fixed.

Found by a model, mending the gate. Under `--upgrade-from-deployed`, every trial named the missing class.

**Cause.** [The bare restore](../upgrades-across-contracts.md) has the inputs of both releases, and only the new commit's classes wrote their records.

**Fix.** There, a class that the spec names and the new jars lack comes from the deployed ones.

**Test.** `ChangedContractIT.aRemovedInputWhoseCodecIsGoneLeavesStateThatMustBeSkipped`.
