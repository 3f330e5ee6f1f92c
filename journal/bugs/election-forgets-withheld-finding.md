# An election forgets a finding that waits for its witness

Status: fixed.

Found by a model, checking a record of clients. A worker on JDK 17 reported a finding, got `unconfirmed`, and left. The coordinator restarted. One pass on JDK 25 was then saved, and the gate exited with 0. 0.7.0 saved the first finding at once.

**Cause.** [The testimony](../confirming-findings.md) lived only in one leader's queue of one run. So a cancelled or abandoned run forgot it too. Each election also began the minute's wait for an absent worker anew, so frequent ones kept a finding waiting for good.

**Fix.** The entry that answers the report also notes the seed's first withheld finding, with its worker (`Contests`, command `save-2`). Any later leader or run of the commit takes it up, until a result is believed. The wait also counts by the finder's own time up, which no election resets.

**Options that lost.** Having the worker send it again does not help once the worker has left. Noting every execution would only save some repeats. The leaders' wall clocks could time the wait, but a jump would end it.

**Cost.** Submitting again no longer breaks a tie: that takes a third worker, or other content. After an election, a finder that comes back with another name and after a reboot counts as a second machine.

**Test.** `ContestsTest.aFindingThatWaitsOutlivesItsLeaderAndItsRun` and `electionsDoNotRestartTheWaitForAWorkerThatIsAway`.
