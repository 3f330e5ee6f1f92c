# Generated jobs in other shapes

Nine right jobs had failed for being written in another ordinary way, and the generator had found none of them: it wrote each step in one way.

| Option | Why or why not |
|---|---|
| Draw habits in the grammar | Each seed would become another job, and a rare habit would meet few contracts |
| A test for each habit | `OtherHabitsIT` is that. It never puts a habit behind a join or before a table |
| Rewrite each drawn job | Chosen. The contract and the mutants stay, so any change of verdict is the habit's |

A `Habit` says which jobs it suits. `Shape` rewrites the job and each of its mutants, with chaining and without. Skipping needs rows that do not change, so that habit first cuts a total down to its maximum.
A model cannot state a filter inside the window's function, since it says which events reach the operator.

A sweep of 110 jobs with three of the habits had 138 cases. Two were wrong, both from [one bug at a trial's end](bugs/idle-wait-at-the-end-makes-rows-late.md) that needs a join, a window and a timer together.

CI takes the first job for each shape and contract, with its twin that drops rows. That took 130 s on two runners.

## Taking fixes out

We took six fixes out of the oracle, one at a time, and swept the first job of the matching shape, as in `sweep --shapes --seed 55 --mutants 0 --only 'window-skips(-unchained)?'`.

| Without | Job | Chained and unchained |
|---|---|---|
| Skipping under `window` (`MissingRows`) | 55 | Both fail as `lost` |
| Skipping under `stages` (`StreamCheck.wants`) | 55 | Both fail as `lost` |
| A filter in the function under `window` (`Passengers`) | 70 | Both fail as `lineage-mismatch` |
| The same under `stages` (`maySkip`) | 36 | Both fail as `lineage-mismatch` |
| A resend that overtakes (`FirstCopies`) | 23 | Both fail as `wrong-total` under `window`. Under `stages` they still pass |
| Combined updates under `stages` (`WrittenUpdates`) | 33 | **Both passed** |

So the generator had a hole. It combined only the updates of upserts, which another rule excuses. It now combines those of other outputs too, and without the fix job 107 fails as `lost` in both shapes. CI has that job.
