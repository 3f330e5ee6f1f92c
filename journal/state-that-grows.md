# State that grows

**Problem.** A model that used 0.8.0 as a team would deleted the pruning of a `MapState`, and the run passed in silence. No row changes, so no oracle can see it, but the job dies of it weeks later.

## What to measure

| Option | Verdict |
|---|---|
| Count entries | Cheap, but a list or a text that grows inside one value is one entry |
| Count bytes while the heap backend writes its snapshots | Free, but the count has to travel with copies of a serializer that Flink replaces at a restore, and it includes our lineage |
| **Serialize keys and values apart from the snapshot, at two checkpoints** | Chosen. It is the job's own size, and has no part in a record's path |
| The same at every checkpoint, or at the 1st, 2nd, 4th and so on | A curve tells no more than its two ends, at three to ten times the cost |

Only the seeds without shortcuts weigh. They serialize every snapshot anyway, so two more among about 20 add a tenth to that part of one seed in 16. That is an estimate, and was not timed.

## When it is a leak

A day's window grows for the whole of a short trial, just as a leak does. The end of the trial tells them apart: the last watermark closes every window and fires every timer, so what is left then is never cleared.
A state for each account is never cleared either, but its growth slows as the accounts have all been seen. So the rule compares the growth for each record in the two halves.

That comparison has a threshold, a half, and so it decides no verdict. "Keep the last 10,000" looks like a leak in any trial that is shorter. The result gives both figures, and the reader decides.
A state with a time to live is never called growing, since trials do not run Flink's clean-up.

## What it found

Of five right jobs at 20,000 events, it named three states. The team's `exposure` keeps its old rates and limits, and `desk-pnl` has a `SinkMaterializer` that keeps a row for every window for ever.

## How it is stored

A commit stores each cell's name once, and a verdict one bit for it. Exact sizes would make new names in every seed, so they are rounded to 1, 1.5, 2, 3, 5 and 7, and a run takes the median. No stored format changed.
