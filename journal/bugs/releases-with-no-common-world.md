# An upgrade is inconclusive if neither release runs on the other's records

Status: open.

Found by a model, mending the gate. Each release throws on the records that the other's spec describes. Under `--upgrade-from-deployed`, the run is inconclusive. A new `NOT NULL` column that only the new job fills should do the same; that was not run. Such commits used to pass, with no upgrade tried.

**Cause.** [The bare restore](../upgrades-across-contracts.md) runs both releases on one set of topics and tables.

**What was tried.** The restore is tried on the new inputs and tables, and then on the old, [with the codecs of both](deleted-codec-bars-the-upgrade.md). The rest needs a new kind of fault, which switches the producers or migrates a table between the savepoint and the start. Passing without a restore was the bug that this replaced.

**Until then,** gate that commit without the flag, as the run says.

**Test.** `ChangedContractIT.releasesThatRefuseEachOthersRecordsLeaveTheUpgradeUndecided`, which is expected to fail.
