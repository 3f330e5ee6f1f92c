# A submit just after a distrust began a second run for nothing

Status: fixed in 0.10.0.

Found by a model, reading the simulated cluster's rules. `OneVerdictPerSeed` allowed a second complete run whenever a distrusted machine had had a hand in the first. Held to `NoFalsePass`'s rule, that a seed lacks a trusted word, 2 of 3,000 histories broke it.

**Cause.** A complete run answered no submit until its passes had been looked through, whatever that would find.

**Fix.** The submit looks at the run's own passes, up to 20,000 of them, and changes nothing. Beyond that it still begins a run, which executes only what lacks a word.

**Tests.** `DistrustTest.aRunThatLacksNoWordAnswersItsSubmit_thoughNobodyHasLookedYet` and `HistoryTest.aDistrustAloneBeginsNoSecondRun`.
