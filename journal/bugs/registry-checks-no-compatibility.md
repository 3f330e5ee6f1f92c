# An upgrade that a stock schema registry refuses passed

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of the last release.

**How it showed.** A new version registers its output's schema with a further field that has no default. Confluent's registry, at its default level `BACKWARD`, answers 409, and the job cannot write. The simulated one took any schema.

**Cause.** It knew no levels.

**Fix.** No trial can decide this. The level is a setting of the registry, which neither the jar nor the spec holds, and under `FORWARD` the very same job is right. So the trial is inconclusive, names the subject and the cure, and `assume.settings` lifts that. It strikes only a job whose own versions register such a pair. The order is that of the versions and not of the calls, or a trial that begins with the new version and rolls back would be blamed.

The contract's schema is left out. It is what readers expect, and need never have been registered.

**Test.** `RegistryTest.aLaterVersionsSchemaThatCannotReadTheEarliersRecordsBarsAPass`. No real registry was run; the rule is Avro's `SchemaCompatibility`.

**Cost.** A team with another level adds one line, once it makes such a change.
