# A source that started an hour back failed with long windows

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. With windows of 15 minutes, 2 of 32 trials were `lost`.

**Cause.** The time moved on by the trial's clock, on which the first checkpoint came after 90 minutes. The job's own came after 10 s.

**Fix.** A time from the clock is blamed only if it is more recent than the job may go without a checkpoint: two of its intervals and the longest
outage.

**Test.** `StartingOffsetsIT.theHoursBetweenATrialsCheckpointsDoNotCountAgainstIt`.

**What else.** An older test asked for the wrong answer. It now sets `longest-outage: 3h`, and has the same cases and answers.

**Cost.** None.
