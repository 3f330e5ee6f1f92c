# A short run could have no rescale

Status: fixed.

Found by a model, reviewing the code. Outages and other hazards go by turns, but a rescale was only drawn. A run without one listed that, and passed.

**Fix.** If none of the seeds 0 to 3 plans a rescale, the last gets one, and so on for each four. Adding one to every fourth seed was simpler, but would have changed far more trials.

**Cost.** A run of under seven trials from an arbitrary seed can still have none, and lists that.

**Test.** `FaultSearchTest`.
