# A table with a generated id never passed

Status: fixed in 0.6.0.

**Found by** a model, testing the connectors. 0.5.0 has it too.

**How it showed.** With a `bigserial` or `AUTO_INCREMENT` column, a process's first trial was inconclusive, for starting a thread. Later ones passed, so a pass did not replay.

**Cause.** H2 names a sequence with a random UUID, and starts a thread to seed its generator on first use.

**Fix.** `SqlEngine` gives H2 a generator that was never seeded, which draws from the running trial's seed. Letting H2 seed its own outside the sandbox would have left `gen_random_uuid()` to chance.

**Test.** `GeneratedColumnsIT`, with a serial id and a random default. It fails with only this fix taken out, and also with only that of [another bug](spare-error-taken-for-lack-of-memory.md). MySQL was not run.

**Cost.** It sets a field of H2's by reflection. If an upgrade of H2 moves that, every JDBC test fails.
