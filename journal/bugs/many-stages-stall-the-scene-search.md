# Two dozen small stages made loading a spec take minutes

Status: fixed in 0.10.0.

**Found by** a model, testing the limits. `check` on `flink-desks` took 25 CPU-seconds, 88 with 12 more stages, and 272 with 24.

**Cause.** The search for scenes is bounded in steps, but each scene ran every mutant that was left through all the stages. Those that are left after the first scenes mostly change nothing.

**Fix.** A mutant's changed stage is first tried on the records that the contract itself has made. If it gives the same, the mutant's rows are the same, and it is not run. The search tries the same scenes, and finds the same.
With 24 more stages, loading and the first seed took 98 CPU-seconds on a busy machine, where the plain example took 37. Before, they had not ended after 210.

**Test.** `RuleMutantsTest.aMutantThatIsSparedItsRunWouldHaveGivenTheSameRows`.

**Left.** Aiming is now most of the search, and grows with the boundaries times the stages before them.
