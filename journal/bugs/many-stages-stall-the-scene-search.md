# Two dozen small stages make loading a spec take minutes

Status: open. It is partly mended in 0.10.0.

**Found by** a model, testing the limits. `check` on `flink-desks` took 25 CPU-seconds, 88 with 12 more stages, and 272 with 24. A contract may have 64.

**Cause.** The search for scenes is bounded in steps, but each scene ran every mutant that was left through all the stages, and aims at every boundary through all the stages before it.

**What was mended.** A mutant's changed stage is first tried on the records that the contract itself has made. If it gives the same, the mutant is not run. The search tries the same scenes, and finds the same.
`RuleMutantsTest.aMutantThatIsSparedItsRunWouldHaveGivenTheSameRows` holds that to a full run. Aiming no longer asks for identity hashes, or loads the fields that only pass through a stage.

| With 24 more stages, on a busy machine | CPU-s of loading and the first seed | The script's ratio to the plain example |
|---|---|---|
| Before | Not ended after 210 | 11, when it was found |
| Mutants are spared their runs | 98 | 6 |
| And aiming is lighter | 92 | Just over 4, which is its limit |

**What is left.** Aiming is two fifths of the time. It grows with the boundaries times the stages before them, in each of some hundred scenes and in each trial. The script's boundaries change no row, so each search uses up its tries.
Fewer tries would change the seeds' events and what they catch, so that was not tried. Running a chain of plain stages as one step would change nothing, and was not built.

**Test.** `checks/open-bugs/run stress/many-stages-stall-the-scene-search`.
