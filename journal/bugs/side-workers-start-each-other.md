# With a run of 0.5.0 and one of 0.6.0 open, each worker started workers without end

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. The worker `w` started `w@0.5.0+40`, which started `w@0.5.0+40@0.6.0+43`, and so on: a level, and 0.7 GB of disk, every 15 s. Each counted as another machine.

**Cause.** Every worker started one for each version that a run needed, though it might be such a worker itself. The rolling upgrade had not shown it, since it takes two releases that both keep others.

**Fix.** A side worker starts none. One of 0.5.0 cannot be changed, so what it starts gets no trials from the leader, and if it is of this release it stays idle. Both go by the name (`SideWorkers`), which is all that 0.5.0 passes on.

**Test.** `SingleNodeTest.aWorkerThatASideWorkerStartedIsNotTakenForAnotherMachine`. That the chain ends is shown only by the find's script, which needs release 0.5.0.

**Cost.** While runs of both are open, a machine still holds one more copy of the release, and one idle JVM.
