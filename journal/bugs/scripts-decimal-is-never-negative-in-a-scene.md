# A script that loses a lower bound of 0 on a `DECIMAL` passes

Status: fixed.

**Found by** a model, trying the siblings of [a lost lower bound](some-dates-and-signs-are-not-drawn.md). The query has `price BETWEEN 0 AND 500`, the script has `price <= 500`, and the spec does not describe `price`.
The run passes, and names that mistake among those that would not show. The same goes for `SMALLINT` and `TINYINT`.

**Cause.** A table's column of those types becomes a field with a range, such as `decimal 0..999.99`, since it must fit the type. The checked spec does not say that nobody stated this range, so [a scene](../mutants-measure-values.md) keeps to it.

**Fix.** Such a field has [its column's latitude](../what-a-column-allows.md), which a scene may use. That also mends an upper limit above the implied range, and an integer that was taken for a code.

**Test.** `QueryMutantsTest.aSceneHasWhatAScriptsColumnAllows_ifAMutantNeedsThat`.
