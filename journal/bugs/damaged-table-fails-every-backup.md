# A damaged table failed every backup while its leader stayed ready

Status: fixed in 0.6.0.

**Found by** a model, testing the suspects that earlier testers had left. Each `cluster backup` ended with a bare status 500.

**Cause.** Damage to the source was taken for trouble with the target, and a streamed reply had no way to carry an error.

**Fix.** The source is checked first, and damage stops the node. A stream that has sent nothing yet answers with an ordinary
error, and the command tries the next leader, three times in all.

**Test.** `DamageTest.aLeaderWithADamagedTableStopsAndTheNextGivesTheBackup`, after a snapshot.

**Cost.** None.
