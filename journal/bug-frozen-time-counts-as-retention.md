# A frozen coordinator's time counts towards retention

Status: fixed.

**Found by** a model, testing the cluster and the operator's tools. A cluster of one was stopped with SIGSTOP for longer than its retention. In two of three tries it deleted fresh verdicts on waking.

**Cause.** The leader booked all the time since its last tick as age, before it noticed that it no longer led.

**Fix.** One tick books at most two periods.

**Cost.** A leader that often stalls keeps commits longer.

**Test.** Only the finder's script, which freezes a real process. It has no quick test yet.
