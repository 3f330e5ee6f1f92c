# A job that hard-coded a schema's id passed

Status: fixed in 0.6.0.

**Found by** a model, reading the registry, and then shown with a SQL job that copies only the records whose frame ends in the byte 1.
It passed 4 of 4 trials. With any real registry but a brand-new one, it would drop everything.

**Cause.** Ids counted from 1 in every trial.

**Fix.** Each seed has its own first id, up to about a million. The ids of damaged records lie beyond all of those.

**Test.** `SchemaValuesTest.aSchemasIdDependsOnTheSeed`, which failed before the fix.

**Cost and limits.** The bytes of every framed record change. A job that is told an id by an option must ask the registry under test.
Ids still follow each other without gaps.
