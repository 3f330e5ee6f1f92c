# A gate waits for a long run of the same content

Status: open.

**Found by** a model, testing the gate.

**Kind:** hang.

**Promises:** the cheapest run goes first, and none starves. A long run of a pipeline is under way, such as a nightly one (not --background). A later commit leaves that
pipeline unchanged, and CI asks for its 150 trials. All of them have a verdict already, and one needs a recheck.

**Expected:** the gate ends within seconds, as that of a changed commit does, which has to run all of its trials.

**Happens:** it shows "rechecking", with place 1 in the queue and a few milliseconds left, until the long run ends or a run of other content happens to come by. The fleet
meanwhile saves thousands of the long run's trials.

**Cause:** LeasePlanner.fill. The short run has timed no trial, so its backlog is 0, and wantsMore is false for a worker that holds the long run's backlog. The way out
for a drained run needs !agent.holdsAny(commit), and the two runs have one commit.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run gate/gate-waits-for-long-run-of-same-content` shows it on the packaged product.
