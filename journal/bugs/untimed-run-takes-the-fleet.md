# A run that nobody had timed took the fleet

Status: fixed in 0.10.0.

Found by a model, testing six jobs on 32 workers. A run that had come first had at most three cores for 290 s, while a later one took 200 for trials of 150 s.

**Cause.** The later run had few trials, and each was guessed to cost what other jobs' did. So it counted as small, and passed. Nothing took its place back once the guess proved wrong.

**Fix.** While others have work, an untimed run's trials at once are guessed to need at most a second of the whole fleet. It has at most a quarter of the slots, and at least three workers (`Width`). Once timed, it keeps its place and its credit only if it deserves them. [The burst](../new-runners-in-a-burst.md) has the figures.

**Cost.** A new pipeline waits one cold trial for its whole share. On three workers or fewer, a few slots are all of them.

**Test.** `FullSizeRunsTest.anUntimedRunHasFewSlotsAndTheBegunRunGetsThemBack`. The run had 61 of 128 slots before the fix.
