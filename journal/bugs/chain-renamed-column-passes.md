# A chain passed although its writer had renamed the column that its reader sums

Status: fixed.

Found by a model, testing recorded inputs and chains. Over Avro, every total was null, and the run said "proved: values".

**Cause.** The reader's default stood in for the field, for the job and the oracle alike. An `or null` field in JSON did the same, and so did a recording.

**Fix.** A log knows the fields that none of its records has. If the writer's Avro schema lacks one that the reader's contract names, and that makes it null, the trial fails with `malformed-output`.
Otherwise it is a target: the run is inconclusive unless some trial's rows have it. In a chain that holds for any field which the job may use. In a recording of over 100 records, it holds for those that the contract names.

**Dropped.** Failing in JSON too. A writer may leave nulls out, so one seed may lack a rare field by chance.

**Cost.** A reader that is ahead of its writer must describe the writer's schema under `versions`.

**Test.** `LinkTest.aFieldThatNoRowHasKeepsARunFromPassingIfItMayBeUsed`.
