# An upsert with a list failed for skipping an unchanged row

Status: fixed.

**Found by** a model, trying right jobs.

**Cause.** A copied list is compared apart from the formulas, and counted as an ignored field. That [switched skipping off](ignored-field-fails-other-habits.md).

**A first attempt.** A row's hash covers its lists, maps and bytes. That alone let the finder's wrong twin pass, which overlooks a change of the list: an event's lists were drawn from its other values, so they never changed alone there.
So skipping is allowed only in a trial in which one did. That took an input with an id or a time, and the finder's right job has neither.

**Fix.** In such an input, an event's time picks one of four sets of lists for its values. A resend keeps that time, so it is still an exact copy. Drawing anew for only one event in four left a key's first and last list equal too often, and the test's wrong job passed.

**Cost.** Records change for inputs that have a list and no id or time, so an older case of such an input may have other lists. Debezium's do not change, since a row must equal its later `before`.

**Test.** `UnchangedRowsTest.aCopiedListIsPartOfTheRow`.
