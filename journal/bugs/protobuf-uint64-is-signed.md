# `uint64` was taken for signed

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. A negative total passed in a `uint64`, and times before 1970 were written into one, which
failed a right job.

**Cause.** The reader and the description of a message both dropped the sign's absence.

**Fix.** Rows are read as unsigned. An unsigned column has no room below 0, and an unsigned time turns off `negative-time`.

**Test.** `SchemaRowsTest.anUnsignedIntegerIsNeverNegative`.

**Cost and limits.** True values still end at 4e18, so no input has the top bit of a `uint64` set.
