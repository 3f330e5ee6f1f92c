# Two trusted machines disagreed, and the run passed

Status: fixed in 0.10.0.

Found by the seeded model of failures, in its first thousand histories. A machine was distrusted, and its pass ran again. One machine gave another trace, and the next gave the saved one.

**Cause.** The first rerun rightly raised no alarm, since only the distrusted machine had given the verdict. The second agreed with the verdict, and was compared with nothing else.

**Fix.** An execution that agrees with the verdict is also held to the trusted reruns beside it.

**Fault tests.** `FailureModel` demanded the alarm at the first rerun already, against the rule that a distrust removes that machine's word. It now demands it once two trusted executions differ, and until then demands that the run is inconclusive. `ReuseHistoriesTest` also stopped before the leader had reviewed a waiting run, and then found it unfinished (history 379). It now works until that is done too.

**Test.** `DistrustTest.twoTrustedMachinesThatDisagreeRaiseAnAlarm_thoughOneRepeatsTheDistrustedOne`.
