# A frozen coordinator's time counts towards retention

Status: fixed.

**Found by** a model, testing the cluster and the operator's tools. A cluster of one was stopped with SIGSTOP for longer than its retention. In two of three tries it deleted fresh verdicts on waking.

**Cause.** The leader booked all the time since its last tick as age, before it noticed that it no longer led.

**Fix.** One tick books at most two periods.

**Cost.** A leader that often stalls keeps commits longer.

**Test.** `LeadershipTest` moves the leader's clock by twice the retention. With the fix taken out, one tick books 180 days in place of two minutes.
It also holds that time before and after the freeze is booked in full, and only once.
