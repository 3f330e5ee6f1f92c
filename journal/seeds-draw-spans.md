# A seed draws its span

**Problem.** A job with a timer of a day [ran every seed twice](longer-spans.md): over the spec's span, and over one that holds the timer. A timer's length is known only once the job has run, and a trial may learn nothing from another.

**Decision.** Each commit has a `Rehearsal`: seed 0, with at most 2,000 events over 100 keys, and no faults. It is a function of the commit, so every runner repeats it and gets the same.
If it leaves a duration untested, five seeds in eight begin on a span that holds it.

| A seed | Is executed again if |
|---|---|
| On the spec's span | It leaves a timer from a line that the rehearsal did not, or a longer one than the drawn span holds |
| On the drawn span | That span was not enough, as for a timer that waits for a quiet key |
| On a guess, under a model | It is inconclusive. Then the spec's span takes its place |

A run must have met each duration, as before, and now also the spec's own span. A long seed reports the spec's size, and its rows do not count as written in time unless they wait for a time of day.

## Options

| Option | Why not |
|---|---|
| Execute one seed in eight again | A bug that every longer span shows is caught once in about 11 executions, and was once in 4 (counted) |
| Stop an execution when it sets a long timer, and begin again | No rehearsal. But a short timer that waits for a quiet key shows only at the end |
| Draw from fixed spans for every job | Most jobs have no such timer, and would lose half their dense trials |
| Long for half the seeds | Built first. It only ties with the old rate on paper, and measured below it |
| Draw by a seed's remainder | Other draws do that too, and some of their cases would never meet the spec's span. Steps of the golden angle are even over every remainder, and any three seeds in a row have both spans |
| Add events on a guess, as for a timer | That made a month too dear before: 200,000 events in the place of 20,000. A guess adds none |

## Measured

A job passes on each event with its `timestamp-micros`, and sets a timer of a day for each key. The right job took 4 executions for every seed in 0.6.0. It takes 1, and each runner rehearses once.

Its rare bug mutes a key at one timer in 1,500. These are 400 seeds of 3,000 events after 40 to warm up, one run each, on a busy machine.

| Build | Seeds that fail | CPU-s a seed, whole milliseconds | Caught in 100 CPU-s | CPU-s a seed, microseconds | Caught in 100 CPU-s |
|---|---|---|---|---|---|
| 0.6.0 | 99 | 0.29 | 85 | 0.45 | 55 |
| Half the seeds long | 44 | 0.16 | 69 | 0.16 | 69 |
| **Five in eight** | 60 | 0.15 | **100** | 0.16 | **94** |

The price is the share of CPU at the spec's span: 38%, where it was half without microseconds. Other bugs in such a job were not measured.

**A wrong guess.** We took a rehearsal to be cheap under any contract. Under `compare`, 2,000 sparse events made a SQL job's rows differ, and the probes took six executions. A rehearsal now compares nothing.

## What it costs

- A run of one seed cannot pass such a job. One of two may not either: a job that writes only at midnight needed four in its test.
- Each runner pays for one rehearsal of each commit. Cold, that took 2 CPU-s for a DataStream job and 6 for a SQL job. How much of that the first trial is then spared was not measured.
- A failure of a long seed needs the controls that sparse traffic needs, also when no timer caused it.
- A case, a pinned fault and the shrinker's specs draw nothing, since each was made for one span.
