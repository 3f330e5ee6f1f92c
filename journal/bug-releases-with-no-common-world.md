# A right commit is inconclusive if no inputs and tables serve both releases

Status: open.

Found by a model, mending the gate. A commit removes an input, and deletes that input's codec. Under `--upgrade-from-deployed`, every trial is inconclusive, and names the missing class. A new `NOT NULL` column that only the new job fills should do the same; that was not run. Such commits used to pass, with no upgrade tried.

**Cause.** [The bare restore](upgrades-across-contracts.md) runs both releases on one set of topics and tables, and only the new commit's classes write the records.

**What was tried.** The restore is tried on the new inputs and tables, and then on the old. The rest needs a trial that migrates a table between the savepoint and the start, and that loads codecs from the old jars. Passing without a restore was the bug that this replaced.

**Until then,** gate that commit without the flag.

**Test.** `ChangedContractIT.anInputThatNoJarOfTheCommitCanWriteLeavesTheUpgradeUndecided`, which is expected to fail.
