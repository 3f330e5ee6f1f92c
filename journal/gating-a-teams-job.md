# Gating a team's job, with and without a known problem

`exposure` was gated on three coordinators and two workers of two runners, with `--upgrade-from-deployed`. It was scaled down to its spec's 20,000 events.
The right job passed 100 of 100 trials, and was marked as deployed. Each of eight bugs then gave exit 1: a bound, two roundings, a threshold, a list that is not put back, a rebalance, a short time to live, and a new uid.

Then every build also dropped a third of its late rows, and that was listed as known. With no other bug the gate gave 4. With each of the eight it gave 1, in 40 trials.

The first try of that gave 1 with no other bug, for a reopened window in one trial of 40. The guard had [given up a sound watermark](bugs/guard-misses-small-shift-of-time.md), and the second half was run again once that was mended.
