# Where the time of a gate goes

**The questions that only many machines can answer.** A gate of 20,000 full-size trials of a team's job has never run: one machine of 32 cores would take over
seven hours. So the 550 s that it is said to take on 400 workers is arithmetic, from 8 trials a core on one machine.

1. How long does it take on 400 workers of 4 cores, beside the least that they could need? Are they busy, waiting, or held up by a tail?
2. Does the right job pass all 20,000 trials, now that the guard no longer guesses? The most that have been run at this size is 768.

The second needs all 20,000 trials, on any number of machines. The first needs 400 workers, since the jar's spread, the leader's load and the tail all depend on their number.
