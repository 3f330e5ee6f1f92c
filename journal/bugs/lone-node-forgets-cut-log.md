# A lone node forgets verdicts if its log is cut

Status: fixed.

**Found by** a model, testing the operator's tools. A cluster of one acknowledged 40 verdicts, and its open segment then lost its second half. It started, listed about half, and saved second verdicts for the rest.

**Cause.** `LoneLog` noted [one index in each segment](lone-node-serves-without-its-log.md), so any later cut passed for a torn write. That page says that only a second copy can tell them apart. That was wrong: a second copy of one number does.

**Fix.** A lone node syncs the index of each command to the file `reached` before it applies it. A log that ends earlier stops the start, and is left as it is. That also catches a last entry with a sector of zeros.

The same number mends the opposite mistake. A power cut can write a later sector and not an earlier one, and the node then refused to start, since the hole might have hidden acknowledged entries. A hole past `reached` is now cut off.

The number has a fixed width and is overwritten in place. Its leading zeros tell it from an earlier release's, which vouches for no end and keeps the old rule. Earlier releases read it too.

**Options that lost.** An unsynced write would do for a kill, but files are cut after a loss of power. Syncing the state instead costs a flush for each command.

**Cost.** A second synced write for each entry, only in a cluster of one. Reports share entries.

**Test.** `BrokenDiskTest.aLoneNodeStartsOnNoLogThatLacksAnAcknowledgedCommand` cuts and blanks a real log at every 97th byte. `aLoneNodeStartsAfterAPowerCutThatLeftAHoleInWhatItHadNotAcknowledged` makes the hole by hand; no real power was cut.
