# One recheck in a clean JVM

**Problem.** A model, loading the cluster, had pipeline A set a log level that pipeline B then inherited. B's bug hid behind that level. B passed, 8 of 8 rechecks agreed, and its replay failed.
Every warm runner had the same history, so a recheck "in another process" compared a leak with itself. Each known leak gets its own mend. This is the net for the unknown ones.

| Option | Why not, or why |
|---|---|
| Every recheck in a new JVM | 200 cold starts for a run of 20,000. A blank worker's first standard trial took 27 s |
| The last recheck | A cold start in every tail |
| Replace the warm runner, as for a second witness | Each run would cost a runner's warm-up, and on a worker with one runner all of it |
| **A second JVM beside the warm one, for the run's first seed, at its start** | Chosen. The warm one is ended only if memory is short |

A runner that has loaded nothing else is clean already, so a local run starts no extra JVM. A run's first failure is rechecked so too, since a leak can also fail a right job.

**Who knows that it was clean.** The state ends a recheck at any second result from another process, and a late copy on a warm runner could get there first.

| Option | Why not, or why |
|---|---|
| A mark in the log | A new command, and nothing to gain: a new leader can simply ask again |
| The leader remembers the lease | Lost at an election. And a client that reports without a lease, as the API allows, could never end a run |
| **The result says if its runner was shared** | Chosen. The leader then logs it as not ending the recheck, with a flag that the log already had |

**What failed.**

- I first chose the first sampled seed that takes shortcuts, which costs a third. Seed 17 of the simulation then passed a run with no clean execution: a larger run of the commit had rechecked
  the small run's only sample on warm runners. Runs of a commit share their first seed, so it is that one now.
- The cold copy looked like a straggler, and a second cold JVM was started. It now gets 10 s more.
- Both copies went out as probes but counted as one, so each waiting run sent a fourth. That made the fifth of 30 queued runs 4 s later.
- Two copies of a looping seed were both spared as one trial, and held both workers of a small cluster.

**Does it catch a real leak?** I put the class loading from before the logging fix under this cluster code, and ran the find's script. Pipeline B, after A, had passed with 8 agreeing rechecks.
Now it failed, with one alarm. Its saved verdicts were still the wrong ones: the net tells of a leak, and does not mend it.

**Measured, on the model of the workers.** 5,000 trials of 0.5 s on 400 cores stay within the bound of a run without it (7.75 s, against an ideal 6.25), with a cold start of 6 s, and start one cold JVM.
A run that is shorter than one cold trial does wait for it. Nothing can avoid that but a spare JVM kept ready, which would still have to compile the job.

**Limits,** [until 0.8.0](bugs/leak-spares-first-seed.md). One seed is compared. A leak that changes only some seeds can pass, unless it changes the first failure.
