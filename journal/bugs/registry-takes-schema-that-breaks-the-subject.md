# The registry took a schema that could not read its subject's first

Status: fixed.

**Found by** a model, testing the sinks. A commit narrowed a `long` to an `int` in the job's schema. A registry refuses that by default, and the job passed.

**Cause.** Only schemas that the job had registered were compared, and not the contract's, which is the subject's first version.

**Fix.** The newest version of the job is held to the contract's schema too. An older one may rightly have an older schema.
A record of another name is left alone: SQL names its own, and a contract's schema then only describes the rows.

**Cost.** A job that adds a field with no default to the contract's record is now inconclusive.

**Test.** `RegistryTest`.
