# The shop's five jobs, beside 0.9.0

**Problem.** [Jobs that the project had never seen](unseen-jobs-on-0.9.0.md) cost 2.4 to 5.5 times their floors on 0.9.0. The five in `checks/team-jobs/shop` have the same shapes:
`attribution` is J, `velocity` L, `best-sellers` Q, `couriers` P and `payouts` A. They were written for this release, and its work on speed was profiled on them, so they are no longer unseen.

The targets were that the five be 1.5 times as fast as on 0.9.0 by the geometric mean, that each cost at most twice its floor, and that none of [the ten](the-ten.md) be slower.

## Method

This was fixed before the runs. The machine is virtual and otherwise idle, with 32 cores and JDK 17. 0.9.0 is `3c5354c0`. A trial has 2 million events and 50,000 keys, and both releases run the same jar and specs of a team's job.

`checks/bench/ten` cuts a job's seeds into parts. Each part has one core, on which the releases take turns, each in a new JVM with 3 GiB, after one warm-up. So a figure still has some compiling in it.
[The order mattered](side-by-side.md#the-order-mattered) last time. Now every job has an even number of parts, half of which begin with each release, and the order changes from round to round.

- There are three rounds, from seeds 820,000,000, 820,000,032 and 820,000,064, which had not been run before. Four jobs run 32 consecutive seeds a round, on 24 cores.
- `couriers` runs beside them on 8 cores, with only 8 consecutive seeds a round, from one seed later. **They were chosen to hold no seed that divides by 16.** Such a seed takes no shortcuts, and one had taken over 840 s for the two releases, which a round has no time for.
- **PostgreSQL's own CPU time is not counted.** The figure of `couriers` is that of the JVM alone.
- The ten then run **one round** of 16 seeds, from 820,000,096.
- A round is stopped after 800 s. A seed that either release does not pass is left out of both means, and named.

```sh
taskset -c 0-23 checks/bench/ten --against OLD --rounds 1 --seeds 32 --first-seed 820000000 best-sellers attribution velocity payouts &
taskset -c 24-31 checks/bench/ten --against OLD --rounds 1 --seeds 32 --first-seed 820000001 couriers
checks/bench/ten --against OLD --rounds 1 --first-seed 820000096
```
