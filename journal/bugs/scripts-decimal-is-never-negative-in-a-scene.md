# A script that loses a lower bound of 0 on a `DECIMAL` passes

Status: open.

**Found by** a model, trying the siblings of [a lost lower bound](some-dates-and-signs-are-not-drawn.md). The query has `price BETWEEN 0 AND 500`, the script has `price <= 500`, and the spec does not describe `price`.
The run passes, and names that mistake among those that would not show. The same goes for `SMALLINT` and `TINYINT`.

**Cause.** A table's column of those types becomes a field with a range, such as `decimal 0..999.99`, since it must fit the type. The checked spec does not say that nobody stated this range, so [a scene](../mutants-measure-values.md) keeps to it.

**Why it is open.** The field needs a mark that its range is open below 0. That changes stored specs, and the events of ordinary trials wherever open ranges grow. It was not tried.

**Until then,** describe the field with both signs, as in `decimal -500.00..500.00`.

**Test.** `QueryMutantsTest.aScriptsDecimalIsNeverNegativeInAScene`.
