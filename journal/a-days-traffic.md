# A day's traffic, on one machine

**The question.** Beside 0.8.0, is the p95 from upload to verdict at most 0.4, and the CPU time at most 0.3? It is only partly answered.

## Method

`checks/bench/days` played two variants of `checks/bench/day` at once, on an idle machine of 32 cores (AMD EPYC, JDK 17). Each had six workers of two runners on twelve cores, and their clients and coordinators shared eight more.
The options were `--commits 10 --trials 4 --events 50000 --heap 1536 --seed 1`. 0.8.0 picked the gap from its first commit, and all variants had the same commits at the same times. The build was of the day of [the tail's fix](tail-of-a-short-run.md), with a wider form of the rule that keeps a worker with its run.

Four trials are no gate, and nearly all of their time is new runners. I chose them because a run had 15 minutes. A run with a trial for every slot holds the whole fleet for at least a start, so 70% load then means a gap of over 100 s, however many cores there are.

**I still sized it wrongly.** Both pairs were stopped after 850 s, with eight of the ten commits done. The script printed its CPU time and its busy share only at the end, so **neither was measured.** It now prints the CPU time with each commit. There was no time for a second seed.

## Seconds to a commit's last verdict

| Commit, and what it changed | 0.8.0 | 0.9.0 | With `--no-reuse` | With `--no-warm-up` |
|---|---|---|---|---|
| The first, on new workers | 120.1 | 98.3 | 90.8 | 86.3 |
| One pipeline | 11.9 | 12.8 | 14.2 | 13.7 |
| One pipeline | 12.0 | 9.7 | 9.2 | 11.7 |
| One pipeline | 27.2 | 24.4 | 23.7 | 27.2 |
| One pipeline | 40.6 | 39.1 | 43.6 | 44.6 |
| One pipeline | 28.2 | 22.1 | 23.3 | 28.8 |
| A class that two load | 99.8 | 18.5 | 63.8 | 22.9 |
| A class that two load | 112.2 | 18.0 | 71.4 | 19.6 |
| Only the version | 88.4 | 3.7 | 56.5 | 3.4 |
| **The slowest of the eight, over 0.8.0's** | | **0.35** | 0.64 | 0.40 |
| The sum of the eight, over 0.8.0's | | 0.35 | 0.73 | 0.41 |
| Runs with trials of their own, of 64 | 29 | 9 | 29 | 9 |

The first two columns ran together, and so did the last two.

- **Reuse by itself** halves the sum: 0.35 against 0.73. All eight pipelines of the version's commit answered within 3.7 s, with their clients on eight cores.
- **All else together** gives 0.73. The scheduler and the faster runners cannot be switched apart.
- **Warming up by itself** saves about 3 s a commit. Its CPU time is not known here, and was then [about 80 s a core](new-runners.md) each time that a worker falls idle, so it may well cost the goal for CPU time.
- **The 0.35 is not the day's p95.** One of the two commits that were cut off changes a class that all load. It is one commit in ten, so it decides the p95, and nothing of it can be reused. By the first commits and the column without reuse, it takes 0.6 to 0.8 of 0.8.0's time unless 0.8.0 has a long queue. So the goal of 0.4 is probably missed.

On 0.9.0 the runs of `flink-risk` were inconclusive, since four trials do not test each of its upgrades. Their trials all ran, and they are timed like the rest.
