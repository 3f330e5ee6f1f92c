# Two consumers passed though no trial moved from one to the other

Status: fixed.

**Found by** a model, testing versions. The second version could not start from the first's state, and 16 trials passed.

**Cause.** Only a trial that began in `pipeline.previous` planned an upgrade, and only that upgrade was owed. It also counted as soon as the version changed, even if the new release had written the checkpoint, before a rollback.

**Fix.** One seed in four starts in an older consumer, each in turn, and is upgraded. An upgrade counts when a task restores what an older version wrote. A run that lacks one for some consumer is inconclusive.

**Short runs.** Two other hazards were left to chance. One seed in four now has task managers whose hashes differ. Outages already went by turns, and a run in which no call met one now says so.

**Cost.** A spec with `n` consumers may need `4 (n - 1)` trials to pass. Those seeds are other trials than before. Upgrading every seed that starts in an older version would have changed twice as many, and left none that stays there.

**Tests.** `VersionsApartIT.oneOfAnyFourSeedsMakesTheUpgrade` and `RecoveriesTest`.
