# Mutants of the contract measure `values`

## The problem

"Proved values" came from the contract's form, and from no event. A script that had lost the `ABS` of its query passed 16 of 16 trials with those words, and no line named the mistake.
Four known issues were of that kind, and each earlier fix had taught the generator one more idiom: signs, dates, keys in capitals. Each idiom had a twin. Negative counts for `BETWEEN 0 AND 3` made a right script divide by zero, and were taken out again.

A probe had mutated 40 queries by regular expressions. Ordinary inputs missed 15 of 217 real mistakes, and with a blind search over tiny inputs, one.

## The design

1. Mutate the contract: Calcite's tree, the formulas' tree, and the models' bytecode.
2. Try a fixed list of small inputs, the most ordinary first, and keep each that tells a further mutant apart. The contract's own evaluation decides that, and no job runs.
3. Play the kept ones to the job, without faults, under the ordinary oracle.

**A scene is six values, and no list of events:** its size, keys, span, seed, whether its values are varied, and at most one freed field. `Scene.appliedTo` turns those into an ordinary spec.
So a scene needs no storage format, fits in one coverage cell, and `replay` and `explain` work on it as on a longer span. Its events come from the generator that every trial uses, so they are in order, within their disorder, and encodable.

**The twins are told apart by evaluation.** A scene on which the contract itself throws is dropped, which is what the negative counts needed. An open field gets unusual values only if some mutant survives all scenes without them, and only one field at a time.

## Options that lost

| Option | Why not |
|---|---|
| Scenes as lists of hand-placed events, as in the probe | Free event times make events late or partitions idle, and a query cannot judge those. A right job could have failed |
| Splice a scene's events into each trial | Whether a mutant then shows depends on the rest of the trial, as behind a rank of all keys. Checking that means evaluating mutants in each trial, also at full size |
| Some seeds have a scene in the place of their events | Those trials would no longer be of the size that the result states |
| Only one seed in 16 plays, at every size | A run of four small trials from a chosen seed could not pass. With 8 runners and 200 trials, four runners in five would still play |
| The client searches, and sends scenes with the spec | Models and functions are the user's code, which only runners load |
| A cache that isolated runners write | One team's job could then choose another team's scenes |
| PIT for models | A mutant can loop for ever, so the copies need a count of steps anyway. The mistakes are then 100 lines, and runners load no further library |
| Constants off by one in models | A timer that is 1 ms late differs under one simulated watermark and not under the job's. Such a mutant would be counted, and pass |
| Mutating the tree inside the planner | The validator takes decimals' types from an unedited copy, by their places in the text. Spelling each mutant as SQL avoids that, and gives tests a script to run |

## Who pays

Every small trial depends on the scenes, and a runner plays them once. So one trial can pass.
Trials of over 200,000 events play only at one seed in 16 and below 64. A run's default first seed was already a multiple of 16.

## Wrong guesses

- The variation changed only the first event of each partition at first, since it drew a draft while it walked the same buffer. The search still told 234 of 245 mutants apart, which hid that. The end-to-end script with `ABS(SUM(qty))` showed it.
- A mutant that loses a join's key pairs all rows with all, and nothing bounds a join's steps. Such mutants are not made. Any trial shows them.
