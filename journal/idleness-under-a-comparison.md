# Idleness under a comparison

**Problem.** `compare` and a query know the right rows only if no event is late. A source that goes idle and returns can make one late, and the trial was then inconclusive. That was known as a rare effect of faults.
The sweep of right jobs showed it to be the rule for a sparse input. At 2,000 events, where `desk-pnl` has about 100 changes of its instruments in two hours, 95 of 95 trials under its query were inconclusive, and 26 of 28 under `compare`.

| Option | |
|---|---|
| Bound every fault below the idleness | Done already, and it does nothing for a sparse input |
| Deliver the records faster than their times | The job's clock and its event time would part |
| Run the query without the events that were late | Nobody knows which operator took them for late, or what it then did |
| Never let a source go idle under these contracts | Loses the checks of idleness and of watermarks that stand still, in every trial |
| **Only after such an excuse, run the seed again with the idleness clocks stopped** | Flink already stops them under backpressure, so it is one line in the simulator |

The second run can only clear the job. An empty partition holds event time still there, and a right job with a time to live need not survive that. So a wrong job with a sparse input stays inconclusive.
Its watermarks are not judged in that run, since the first has judged them.

It is tried only if the job went idle no sooner than the contract says. Otherwise a job with too short a time-out would be cleared of the very mistake that the reason names.

**Result.** On the same first seed, 28 of 28 trials under the query and 12 of 12 under `compare` pass, and then 174 of 174 under the query at 4,000 events. A trial with no such difference costs nothing more.

**Test.** `QueryIT.aSparseInputIsJudgedWithoutIdlenessIfItIdlesAsTheContractSays`.
