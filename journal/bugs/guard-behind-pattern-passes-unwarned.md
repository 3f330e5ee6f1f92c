# A short run missed that the guard forgets its watermark behind a topic pattern

Status: fixed.

**Found by** a model, testing the fixes to the guard and the sinks. Behind `setTopicPattern` the guard restores no watermark in a deployment. 16 trials passed. Of 100, two failed with `window-reopened`, and none named the cure.

**Cause.** It takes a new submission and a too-late event just after it, which few seeds have.

**Fix.** The guard knows as it is built that it will forget, so the host asks it. If the input has too-late events, or the contract is a comparison, no trial passes until the source's uid is in `tidemark.guard.unchanged-sources`.
The reason names that option. A seed that shows the reopened window still fails.

| Option | Why not |
|---|---|
| Submit anew in more seeds | Twice two in a hundred still passes most short runs |
| Trust an unchanged pattern | A topic that appears between two deployments would lose its history |

**Cost.** Such a job passed with 0.7.0, and now needs the option.

**Test.** `GuardedJobsIT.aGuardBehindAPatternPassesOnlyIfItsSourceIsVouchedFor`.
