# The registry takes a schema that breaks its subject

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass.

**Promise:** "an incompatible schema ... is inconclusive", docs/flink-connectors.md, "Schema registry". The output's schema, which the trial's registry holds as version 1
of copies-value, has cents as a long. A commit narrows that to an int in the job's schema, which so cannot read version 1. A registry refuses that with 409 by default,
and the job writes no row. (No real registry was asked: that is the product's own rule, in Registrations.)

**Expected:** inconclusive until assume.settings lists schema.compatibility.level.

**Happens:** PASS.

**Cause:** Registrations compares only schemas that the job has registered, and not those that Subjects put there.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/registry-takes-schema-that-breaks-the-subject` shows it on the packaged product.
