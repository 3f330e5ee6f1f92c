# Explaining one failure ended every idle worker

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. After a failure that needs 2 million events, each agent that took the inquest ran out of heap.

**Cause.** The shrinker runs in the agent, and asked for the ids of all events. An inquest was dealt again however many holders had died.

**Fix.** The agent tells its runner that it has room for 100,000 ids, and gets none if there are more. The account then says that shrinking was cut short. An inquest is closed once three holders have fallen silent.

**Test.** `ShrinkerRoomIT`, `InquestLabTest`, `InquestQueueTest.aSeedOnWhichWorkerAfterWorkerFallsSilentIsGivenUp`. The finder's script passes. The first two were later seen to fail with the fix taken out.

**Cost.** Such a failure gets no cause from the cluster. `explain` and `shrink` have no such limit.
