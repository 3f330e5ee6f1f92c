# A lookup that a Kafka callback answered failed as a crash loop

Status: fixed in 0.6.0.

**Found by** a model, testing this release's changes to the connectors.

**How it showed.** An asynchronous function, run as its own stub, sends a record and completes its result in the producer's callback. Five of eight seeds failed with "Async function call has timed out".

**Cause.** A record is in flight for 10 s or 2 minutes unless something waits for it, and nothing counted the operator's wait as one.

**Fix.** A stub that returns without an answer now counts as a wait, which delivers the task's records. Flushing only when the operator is full would not have been enough, since a time-out also falls due by the clock.

**Test.** `OutagesIT.aLookupThatAProducersCallbackAnswersPasses`.

**Cost.** None.
