# Jobs to time that nobody had tuned

**Problem.** Seven unseen jobs cost 2.4 to 5.5 times their floor, and they were not ours to keep. `checks/team-jobs/shop` has new ones of the same shapes, which a model wrote from the manual. All have Zipf keys, a size `full`, and one planted mistake (`ShopJobsIT`).

| Shape | Spec | A full-size trial on 0.9.0, on a crowded machine | The unseen job |
|---|---|---|---|
| J | `attribution` | 55 CPU-s | 98 |
| Q | `best-sellers` | 76 | 83 |
| L | `velocity` | About 37 | 48 |
| A | `payouts` | 14 | 19 |
| P | `couriers` | 76, and 163 with batches of one, without the server. That was with a sixth more rows than it now writes | 1,510 |
| S, W | `visits`, `shipping` | Not timed | |

Each is one seed. J and Q first joined within ten seconds, and cost 20 and 32: a second input's keys are uniform by default, so it had hardly any partners. Zipf keys there made no difference to the cost. A reach of 15 minutes did.

`best-sellers` assumes `no-too-late-after-restore`, as the manual says for SQL's interval join. No other spec needed a line to pass 16 trials, but `couriers` [failed one seed in 15](bugs/far-ahead-event-cuts-a-chain-of-timers.md), which was Tidemark's mistake.

## The host's share

Profiles of J, Q, L, A and P showed no large cost in the simulator, the network or the sandbox's hooks. These are the largest methods, as shares of a trial:

| | Share |
|---|---|
| Reading ahead, for state and for parcels | 1 to 4%, which is memory that the operator would otherwise wait for |
| Writing an input's times as text | 4% of Q, since mended |
| Making a copy's instance, and Avro's test of which values to share | 1 to 3%, of which the copier is now compiled |
| The sandbox's counters of depth | 1 to 3% |
| `TimerTimes.keep`, `KeyNumbers` | About 1% each |

No other method of theirs had 0.6%, so nothing was changed there. The database's side had 29% of P: see [its round trips](postgres-round-trips.md).

**Tried, and dropped: no counter of depth in a method that calls no other.** We took such a method to be part of no recursion. But it is how a deep stack of the JDK's is noticed, and `LibraryRecursionTest` failed.
It gained nothing that a profile showed either: in `velocity` at half size the counters had 3.3% before and 3.8% after, mostly in an Avro constructor and a lambda, which do make calls.
