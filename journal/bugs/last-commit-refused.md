# A sink that left a refused commit for its next checkpoint failed

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. It was `lost` in 4 of 100 trials, when the last commit was refused.

**Cause.** Checkpoints went on only for rows in files and tables, and never after one that had begun as final.

**Fix.** For an endless job they go on while any transaction holds a surviving row, also after a final one.

**Test.** `GentleEndIT.aRefusedCommitMayWaitForTheNextCheckpoint`. `oneThatIsForgottenIsStillLost` is its control.

**What else.** Pipelines on the API end as before, since their final commit is part of the protocol.

**Cost.** A trial with a stranded transaction takes 16 more checkpoints.
