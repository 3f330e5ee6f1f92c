# A right job with daily windows ran out of steps

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. Every 16th seed was inconclusive, so no run could pass.

**Cause.** Such a seed fired every watermark tick of a span of 120 days, and the budget did not grow with the span.

**Fix.** In a span above six hours, ticks that follow no record are late on every seed, and the more so the longer the task has been silent. The
budget also allows each task a step for every 200 ms.

**Test.** `JobClocksIT.aWindowOfAnyLengthPasses`.

**What else.** A larger budget alone would have cost 200 million steps for such a seed.

**Cost.** No seed of a long span has exact ticks.
