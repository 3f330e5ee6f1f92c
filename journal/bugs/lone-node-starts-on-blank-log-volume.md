# A cluster of one started empty on a new volume for its log

Status: fixed in 0.6.0.

Found by a model, testing [the fix for a lost log](lone-node-forgets-its-whole-log.md). That asked whether `log` was empty, and a new volume has `lost+found`. I had mended the same oversight in `restore` minutes later, and not looked back.

**Fix.** It asks whether `log` holds any file.

**Test.** `DamageTest.aLoneNodeThatLostItsWholeLogBeforeItFlushedDoesNotStart`.

`restore` [had refused such a volume](restore-refuses-log-volume.md).
