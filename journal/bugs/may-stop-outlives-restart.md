# A member that has restarted can still count as stopped

Status: fixed.

**Found by** a model, testing the cluster and the operator's tools. A dead member got its yes and was restarted. After an election, `may-stop` refused every other member for ten minutes.

**Cause.** A member that did not answer counts as back once it has been up for [less time than the yes has stood](may-stop-forgets-slow-node.md). Only one leader's memory knew how long that was.

**Fix.** Every node times a yes from when it applied it, and the leader takes the longest time (`PermitAges`). The leader also drops a used yes from the log at once, before those nodes restart too.

Wall clocks would have been shorter, but decide nothing else here. The cluster's age moves only once a minute. For that reason a yes could lapse after nine minutes, and it now gets one more.

**Cost.** A yes that is never used lasts ten to eleven minutes. While one stands for a silent member, the leader asks the members twice a second.

**Test.** `MayStopTest.aYesForADeadMemberEndsWithItsRestartUnderAnyLaterLeader`. The extra minute has none.
