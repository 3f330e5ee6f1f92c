# All ids of a record were equal

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. A job that swapped `orderId` and `paymentId` passed against `SELECT *`.

**Cause.** The value came from the event's serial number alone.

**Fix.** Each field adds its place among the fields of the same spelling to the serial number.

**Test.** `SchemaValuesTest.twoIdsDifferAndEachIsUnique`, and `SchemaPairsTest.aCopyIsWrongIfItSwapsTwoFieldsOrFillsANull`.

**Cost and limits.** A full permutation was rejected, since ids of two inputs would then never meet in a join. So one event's second id
is the next one's first. Deduplicating by the wrong one of two unique fields still passes, as a resend is an exact copy.
