# One deadline for each row

**Problem.** In 0.6.0, six classes said when a row is too late, each for some contracts. A window had a limit of two checkpoints. A model had that only for its timers' rows, and only if some timer looked
guilty. Stages and queries had none but the end of the input. So [a later operator that held every row for five minutes](bugs/briefly-held-rows-pass.md) passed under a model, and one that held them for an hour passed under
stages or a query. A review counted 40 bugs of lateness, and put them down to having no one meaning of "due".

**Decision.** A contract gives each row its own time, the watermark by which a job can have made it, and the checkpoint that covers its last cause. `ledger/Deadline` does the rest, for outputs and for the
hops between stages. An output may state `max-delay`.

## How to measure a wait

These were weighed on paper, against the right jobs that we have. Only the last was built.

| Option | Why not, or why |
|---|---|
| The watermark at each write | It is the finest. But a sink that flushes at a checkpoint waits six minutes of a trial's time and 30 seconds of production's, and would fail. Each write would need one more column |
| The record's timestamp at the sink, which is the time of the timer that let it go | It is exact for timers. Every sink's binding would have to carry it, and an operator that emits a batch gives all of it the newest timestamp |
| Compare the job's timers with the model's | It is exact, and stays for a model's own operator. A row does not say which timer it came from, so it cannot see a later one |
| **Which due rows a checkpoint finds unwritten** | Chosen. Sinks flush before a checkpoint, so a batch shows no wait. It needs no new tap. A hold of five minutes is caught at nearly every checkpoint |

We had thought that checkpoints six minutes apart could not see less than about 20. That came from the two checkpoints of grace, and not from the spacing. A checkpoint is a sample, and each sample is exact to one step of the watermark.

## Whom to blame

What is in flight in an async call, or in a batch that lives in state, does cross a checkpoint. After an outage, event time may move by many minutes meanwhile. So a wait counts only if the job has a timer that
emitted later than any row of the contract is. That is what a hold looks like from outside. A window's results, and an output with a `max-delay`, also keep the old limit of two checkpoints, which needs no timer.

A query's rows have no times. If the job has timers of its own, one more run lists the ends of the windows that have rows. Only if the job's last timer is later than all, four more ask which rows were due at some checkpoints.
At first that run gave only a yes or no, and a steady hold of up to five minutes passed, since steadiness takes the times. With the list, the checkpoints that are asked are also ones that fall within a hold.

## The default

The first guess was a minute. But a test has a right job that rounds its timers up to five minutes, as Flink's manual advises, and the known wrong job holds its rows for five. No limit parts those two.
Their shape does: rounding varies, and a hold is the same for every row, to the millisecond. So a wait that varies may last just under five minutes, and a steady one a second. Under `window` a steady one may last a window, as before.
A stated `max-delay` replaces both.

## A watermark that waits too long

[That bug](bugs/varying-watermark-lag-passes.md) had a proof that no limit on the lag parts right jobs from wrong ones. The proof holds, but the lag was the wrong thing to measure. A generator's every watermark lies
its bound behind the time of *some* event, whichever events it heeds. `OwnBound` counts, for each distance, how many of up to 200 watermarks have an event there. The shortest distance that fits four in five is the job's bound.
The job that heeds one event in ten and waits 30 seconds now fails, and the one that heeds one in 25 and waits five still passes.

## What changed in the corpus

Three jobs turned from pass to fail, all as meant: the hold of five minutes under a model, and the hold of an hour under stages and under a query. The last two had been tests that such a wait passes.
They now pass with `max-delay: 1h`, and must fail without.

## What failed

- An invariant that checkpoints' ids rise broke six jobs of the corpus. After a start from an older checkpoint, they do not.
- The limit that needs no timer was at first given to a window's late rows too. A test of slow sinks then failed, so they keep only the limits that need one.
- A model that tested the build found that `max-delay` did nothing under stages with no event time, since no task's watermarks counted there, and nothing under `compare`. The first now goes by the events that were read.
  The second is refused, and a query without windows is inconclusive.
- That mend at first applied the default there too, and failed a right job that delays a tape by 15 minutes on purpose. Such stages say nothing of time, so only a stated delay counts.

## Limits

- A hold of only a few rows in the middle of a trial leaves no late last timer. It is found only after two checkpoints.
- A job that also holds rows for a processing-time timer is measured one checkpoint more kindly.
- A generator that rounds its watermarks and also heeds only some events has no one bound, and keeps its minute.
