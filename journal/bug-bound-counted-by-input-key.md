# A join's bound is counted by the input's key, not the join's

Status: open.

**Found by** a model, testing as a newcomer.

**Kind:** false pass.

**Expected:** an interval join of 7 minutes, where the contract has 10, fails, or the run is inconclusive since the join met no such pair.

**Happens:** the topics are keyed by desk, and the join by symbol. Pairs of one desk count the bound as reached, though no symbol has one, so the run passes. With fewer
symbols the same job fails.

**Cause:** Durations.probe and KeyedTimes count pairs by the inputs' own keys.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run newcomer/bound-counted-by-input-key` shows it on the packaged product.
