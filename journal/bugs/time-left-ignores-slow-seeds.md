# The time left ignored slow seeds

Status: fixed in 0.10.0.

Found by a model, testing a gate of 20,000 trials. The client said "about 1.5 s left" for 150 s, while ten slow seeds ran.

**Cause.** The last trial was taken to be an average one. Once it was overdue, the estimate stayed at a tenth of a trial.

**Fix.** `Spread` keeps how long the run's warm trials took. The estimate is the time within which all that now run will have ended, as likely as not, given how long each has run. A trial that is slower than any so far gets a third of its age.

**What failed.** Half of every trial's overdue time was twice too long. So were times kept as ratios to the recent mean, since that mean rises in a tail.

**What is left.** In the simulated gates, the tail took 17, 1.6 and 2.7 times what was shown. Two of those were played again, and took half of it. A new leader has timed no slow seed.

**Test.** `FullSizeRunsTest.theTimeLeftAllowsForSlowSeeds`. Before the fix, 1.4% of the time left was shown.
