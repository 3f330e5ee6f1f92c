# A zombie's row failed a right job, though it overwrote nothing of the replay

Status: fixed in 0.10.0.

**Found by** a model, in a burst of 100 trials of `checks/team-jobs/shop/couriers.yaml` with 2 million events. Seed 674213729314574935 failed with `wrong-total` for 14 keys: "A key's last row was written in a history that was rolled back, and lacks events that came on time."
It also failed at 200,000 events and 5,000 keys, and passed at 10,000.

**Cause.** An offline courier's ping came on time in a lost history, which wrote `MOVING`. In the replay it was late, so the job wrote nothing more for that key.
Under a model, such a row may be its key's last, as the replay had no event that it lacks. `UndonePredictions` denied that to every row that was committed after its restart, taking it to have overwritten the replay's.
All 14 rows were such late writes. The job's fence had no newer row to defend, and the table was as it would have been had they landed a moment sooner.

**Fix.** A zombie's row loses that allowance only if a later history wrote its key (`RowTable.ofZombiesOverTheReplay`). The seed passes at both sizes, with the same digests.

**Wrong guesses.** Neither [the copy of the model](../lost-histories-on-a-copy.md) nor [a chain of timers that is cut](far-ahead-event-cuts-a-chain-of-timers.md) had a part in it.

**Test.** `ZombieRowsOfAModelTest`. Its zombie over an untouched key fails without the fix, and its zombie over the replay's row is still `wrong-total`.

**Left.** Those couriers do stay `MOVING` in the table, since the timer for their silence was rolled back. A trial accepts that, with or without a zombie. Only a transactional sink prevents it.
