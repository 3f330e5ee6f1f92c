# A lost history is played on a copy of the model

**Problem.** Under a model, an upsert or an at-least-once output keeps rows from histories that were rolled back. For each restart that left a row which the surviving history does not give, a new instance of the model was given every arrival from the first.
In profiles of `couriers` that cost one to three times the model's own run, and up to 22% of the trial. A model that scans a list in each timer pays its hottest keys again each time.

**Result.** The run of the surviving history stops at each such restart, copies the model and its timers, and plays the lost arrivals on the copy. Those histories now cost a fifth to an eighth of what they did.

## The designs

These are the CPU-seconds under `UndonePredictions` and `LostBranches`, in one profile of each warm seed, on a busy machine. **They are scaled down.** The first job keeps a list and a timer for each event, and has an at-least-once sink.
Every trial passed, with the same digests in each build.

| | Lists, 1 million events: seed 102 | Seed 103 | `couriers`, 400,000 events: seed 103 |
|---|---|---|---|
| Every history from the first arrival | 3.4 | 4.9 | 7.9 |
| **Only the keys that the rows name.** The commit is "Replay a lost history only for the keys that its rows name" | 2.0 | 1.6 | Not run |
| **A copy of the model** | 0.55 | 1.0 | 0.9 |
| The whole oracle, before and after | 8.1, 4.4 | 10.8, 6.4 | 11.6, 3.9 |

The last two designs also have [the cheaper calls and the shared sort](calls-into-models.md).

Fewer keys lost for two reasons. The hottest keys are the likeliest to have had another late event in a lost history, so they are mostly among those that are played again.
And a model may relate keys. That design checked that the keys' earlier rows were the same alone, which is evidence and no proof. A copy is given all keys, and assumes nothing.

## Why no check is weaker

A branch can only show that a row is given. Any row that it does not give goes the old way, with its search over timers, so every finding and doubt comes from the same code as before.
`LostBranchesTest` runs each job twice, once with a model that cannot be copied. Outcomes and words must be equal, and a right job must cost exactly one call for each arrival.

`StateCopy` goes field by field, and shares only what cannot change. It gives up, and the old way is taken, at:

- an object that is more than data, such as a thread, a logger or a weak map;
- a table whose keys are hashed by identity, a lambda that holds something mutable, or a record whose constructor replaces a mutable part;
- two million objects.

## What it costs

A branch is played before it is known to be needed, as only the whole prediction tells which rows are strange. Keeping each copy until then would take the model's memory once for each restart.
So a restart gets none if the surviving history wrote all of its rows again, or if the model has given under half as many rows as the job. A branch first fires only the timers that its watermark had reached, and the rest only if a row is left.
One copy is alive at a time. Copying was about two fifths of the branches' time.

## Wrong guesses

- **"A third of that job replays all keys, so fewer keys will save a third."** It saved 40 to 70% of the replay.
- **Allocating through `Method.invoke`** was a quarter of the branches' time, since the sandbox looks for a stand-in at each reflective call. A handle is looked up once.

## What is left

- Under `stages`, `LostHistories` still plays every step from the first. Its state is in pages, which would need copies that share what has not changed. None of the seven shop jobs takes that path.
- A key whose last row is from a lost history still costs up to two more whole runs, and the search over races one for each try.
