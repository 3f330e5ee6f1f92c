# A chain passed though its reader misread every row

Status: fixed.

Found by a model, testing recorded inputs and chains. Under `compare`, a reader passed with another decimal scale than its writer's, or another order of plain Avro columns. One that took JSON keys for raw text even passed a query.

**Cause.** The oracle reads with the writer's schema, by name, and nothing held the reader's schema against that. A key it reads just as wrongly as the job does.

**Fix.** `Misreading` compares the two schemas where Avro raises no error: in scales, in units of time, and without a registry in each column's place and form. That is `malformed-output`, and refuses a recorded container.
So is a key that is taken for a field, if it is a JSON object that holds that field. Two scripts with different key formats are refused, if the reader needs the key.

**Dropped.** The rule for an output's schema. It would fail a reader that takes a `timestamp-micros` as a `BIGINT`, and one that never uses the column.

**Cost.** A job that converts scales by itself must list the writer's schema under `versions`.

**Test.** `LinkTest.aReaderMustFindWhatItUsesInItsPlaceAndScale` and `aKeyInJsonIsNotTheFieldThatItHolds`, and `LogsTest.twoScriptsMustAgreeOnTheTopicAndItsKeys`.
