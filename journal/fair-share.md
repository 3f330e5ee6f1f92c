# Dividing the fleet among teams

## The problem

Runs were ordered by their counts of trials, with no owner. A run of 7 s took 83 s behind twelve equal ones, and 101 s behind one with fewer but
costlier trials. Nothing said why, or for how long.

The targets, for an hour of ten teams' traffic: a commit's p95 within 1.2 × ideal + 8 s, or 1.35 × with a third of the workers replaced each minute.
A run of 200 trials within 15 s beyond its own work. The end that is shown within 25% for nine runs in ten.

## The design

| Option | Verdict |
|---|---|
| Each free slot goes to the team that is furthest behind | Not built. Every worker would run every team's commit, and a runner keeps three warm |
| The whole fleet serves the run that would end first under fair sharing | Not built. It needs each run's cost beforehand, and a team could see no verdict for minutes |
| **Each worker has a home team** | Chosen. Dividing workers divides CPU time with no estimate of costs. A balance of CPU time, sampled from heartbeats, corrects the rest, also on one worker |

Costs matter only for the order within a team, for small runs, and for the forecast. A small run goes ahead on all workers while its team owes under 5 s of the fleet.
A background trial is cancelled when another run wants its core. The thresholds are first guesses, and were not swept.

## Measurements

All workers are **stubs**: the real loops, over slots that wait. `checks/simulation/traffic 1 60 100 12.5 steady`, as it was [before starts were charged](charging-for-a-change-of-commit.md), plays an hour to 100 workers of four
slots, with trials of 0.5 to 10 s and cold starts of 1.5 s. It has 42 commits of 5,000 trials, 42 runs of 200, a burst of 40, a soak and a hanging commit. Each line ran once.

"Ideal" can be read in three ways. I began with A, and added B and then C **after seeing misses**, so judge by all three.

- **A.** Every team is served with no overhead. The burst then ends two minutes sooner, so later commits are held to an idle fleet that they never had.
- **B.** The run's own team has no overhead, on the share that the others' real runs left it. If that share falls to a fifth, a lag of one minute becomes five.
- **C.** The same work, over the mean fair share of the run's real life.

| Coordinators, seed, fleet | p95 of (time − 8 s) / ideal: A | B | C | Small runs' extra time: p95, worst | The hanging commit |
|---|---|---|---|---|---|
| Simulated, 1, steady; **the scheduler before** | 152 | 32.6 | | 35 s, 39 s | 2,575 s |
| Simulated, 1, steady | 1.42 | 1.26 | 1.12 | 9.4 s, 12.0 s | 61 s |
| Simulated, 1, churn | 1.93 | 1.26 | 1.14 | 8.8 s, 11.8 s | 122 s |
| Simulated, 2, steady | 1.39 | 1.20 | 1.10 | 12.8 s, 45 s | 97 s |
| Three real ones, 2, steady, 15 minutes | 1.24 | 1.16 | 1.12 | **15.8 s**, the worst of 11 | 107 s |
| Three real ones, 2, churn, 15 minutes | 1.29 | 1.19 | 1.13 | **16.5 s**, the worst of 11 | 171 s |

The real coordinators were processes on a busy machine, and had the whole burst in a quarter of the time. I tuned on seed 1 only. No run starved. The 45 s were those of a team's second run of 200 trials of 10 s in three minutes, right at the limit of "small".
On a fleet of 160 cores with commits of six trials a core, an earlier build had B = 1.46, since cold starts were then 17% of the burst's work.

**The forecast misses its target.** Over the five lines of the new scheduler, the end that was shown was within 25% for:

| | At first | Half-way |
|---|---|---|
| Commits | 27 to 69% | 98 to 100% |
| The burst's commits | 0 to 100% | 78 to 100% |
| Small runs | 36 to 62% | 38 to 73% |

The first figure cannot know who submits next, nor the cost of a pipeline that this leader has not timed. A small run takes about 8 s, and is some 2 s off.

Two mistakes were mended later. The time left never fell below one whole trial, however long the last trials had run. And a pipeline with no timed trial was shown by the cost of any other, up to five times too long;
it now shows no time. On seed 1, steady, that took small runs from 52% to 88% half-way, and from 60% to 64% at first; commits went from 48% to 52% at first. Most of the first figures that
still miss are those of commits that another team's came after, or of pipelines whose only timed trials were cold. A new leader also reads each pipeline's cost from its last passed run.

**B's p95 is the burst's.** Each of its commits pays 1.5 s of cold start and 1% of rechecks on 18.75 s of work, so the thirtieth lags by a minute, and B multiplies that lag when the team's share falls. No order of runs removes that cost.

## What was tried on the way

| Step, on seed 1, steady | B | Small runs, worst |
|---|---|---|
| The first version (A = 1.37) | | 16.9 s |
| A backlog of 1.5 s for the worker, where each slot had at least one whole trial; costs that leave cold trials out | 1.26, worst 1.84 | 12.6 s |
| A run's share forgets the workers that move to another team | 1.53 | 13.7 s |
| Its due time stretches with its team's share | 1.41 | 13.5 s |
| In place of that, runs do not overlap once another team competes | 1.26, worst 1.42 | 12.0 s |

I had expected overlapping runs to save the burst its cold starts. Moves between teams used the gain up: the burst ended after 1,308 s with overlap and 1,321 s
without, and with overlap its runs ended out of order.

## The scheduler's own cost

`QueueLoad 5000 2000 busy` times only the scheduler, with 5,000 workers and 2,000 queued runs, on a busy machine. It took 1.1 cores before, and takes 0.3.
With workers of another harness, my first version took 4.7 cores, since each scanned every run at every tick. It now takes 0.2 to 0.3.
A tick still visits each run, and holds the lock for about 17 ms.

## Workers that vanish

A goodbye names the trials that it cuts short, but a killed machine says nothing, and so a run of trials longer than any worker's life never ended. Counting every silence
would let short partitions end a sound run. So a silent worker counts only if its process is not back after a minute.
