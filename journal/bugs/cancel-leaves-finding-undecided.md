# A commit passes on other seeds beside the finding of a cancelled run

Status: fixed.

Found by a model, reading how findings are confirmed, and shown with simulated workers. Seed 5 failed and waited for its witness. The run was cancelled, and a run of three seeds passed. 0.7.0 would have saved the failure at once.

**Cause.** [The finding was kept](election-forgets-withheld-finding.md), but only a run that had its seed took it up.

**Fix.** A new run of the commit adds such seeds to its own, as `--failed-first` does, unless the commit has failed already. So a witness decides, and a right job still passes.

**Option that lost.** Making the new run inconclusive. One sick worker would then spoil a right job's runs until someone asked for that seed.

**Cost.** A run may have more seeds than were asked for. The simulation's checks now cover those too. At another size the seed is another trial, so a finding that nobody confirmed counts there no more than a trial that the cancel cut short. Nor does an unconfirmed exception, which any second execution overrules.

**Test.** `ContestsTest.aRunOfOtherSeedsTakesUpTheFindingOfACancelledOne`.
