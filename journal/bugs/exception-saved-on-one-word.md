# A failure that rests on an exception was saved on one worker's word

Status: fixed in 0.6.0.

Found by a model, reading the workers' finds together. Three kinds of sick machine each failed a right job for good, and no list of such troubles will be complete.

**Cause.** Only inconclusive results needed a witness.

**Fix.** The leader withholds a crash loop, or a job that was not restarted after an exception, until a second worker has seen the same classes thrown from the same place. If no other worker can try, the same one does in a new runner. That holds for rechecks too. A worker that is contradicted gets a strike, and is no witness for the rest of the run. The state and the messages are as before: a lease whose recheck has no digests asks for a new runner.

**Test.** `SickWorkersTest`, on a simulated fleet: the first four tests.

**Cost.** The trials that end so before the first is confirmed run twice: at most 20 more executions for 200 seeds on up to 10 simulated runners. A lone worker, and so a local run, starts one more runner for each exception. Such a result that arrives after its run has ended is dropped. An exception that no second execution sees is logged, and raises no alarm.

**Not covered.** Two workers that are sick in the same way, an only worker whose new runner is sick too, and an exception that the job survives but that changes its rows. Messages are left out of the comparison, since they hold keys, and each seed would need its own witness.
