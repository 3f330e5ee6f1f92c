# The shop's five jobs, on separate machines

## The questions, written before the runs

1. **A burst.** Three teams submit the five jobs of `checks/team-jobs/shop` at once, at full size, with 1,000 trials each and 100 of `couriers`. The leader loses power on the way. Does every trial pass, and is every status true? Does a job's dearest seed cost at most four times its median? Do compilers and the runners' other threads take at most a tenth of the cores?
2. **A gate.** Do 20,000 full-size trials of `payouts` pass, with at most 45 s from 99% to the verdict?

One machine cannot answer these. They are about 100 core-hours, which is over three hours on 32 cores. With 32 slots, each runs hundreds of trials, so neither new runners nor the tail would show. And only a machine of its own can lose power.

## The smallest cluster that answers them

[The figures of 0.9.0](unseen-jobs-on-0.9.0.md) come from 32 workers of 8 cores and three coordinators of 2. Both targets depend on the number of slots, so these runs use the same.
