# A slow start of PostgreSQL was blamed on the job

Status: fixed.

Found by a model, testing the workers. On a busy core, the `flink-jdbc` example was saved as inconclusive: "it waited 10 s for something that did not happen".

**Cause.** The watchdog counted every wait of the trial's thread, also ours for the server.

**Fix.** A wait outside the trial's world (`Sandbox.exempt`) is not the job's. That covers sweeping old servers' folders too. If it lasts a minute, the machine has failed, and nothing is saved.

**Test.** `ObservationTest`. The find depends on timing, so its own script proves little.
