# A repeated `replace` could exit 3 after it had succeeded

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools, once. The leader finishes a change whose command was cut short. If it did so between two looks of the repeat, the second look took the old member's name for a typing error, and the folder's files were left as they were.

**Cause.** The name was checked twice: by the command, which knows from the folder who was a member, and again by the client, which does not.

**Fix.** Only the command checks it.

**Test.** `MayStopTest.aRemovalOrReplacementThatHasJustTakenEffectCanBeRepeated`. `ReplicatedClusterTest` had demanded the client's refusal of a typing error, so `ClusterIT` now demands the command's.
