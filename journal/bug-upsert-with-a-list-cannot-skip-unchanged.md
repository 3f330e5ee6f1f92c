# An upsert with a list could not skip an unchanged row

Status: fixed.

**Found by** a model, trying right jobs.

**Cause.** A copied list is compared apart from the formulas, and counted as an ignored field. That [switched skipping off](bug-ignored-field-fails-other-habits.md).

**Fix.** A row's hash now covers its lists, maps and bytes. Without that, the fix for ignored fields would have passed a job that skips a change of the list.

**What failed.** That alone let the report's wrong twin pass, which overlooks a change of the list. An event's lists are drawn from its other values, so they never changed alone there.
Skipping is now allowed only in a trial in which one did, as with an input that has an id or a time.

**Cost.** The report's own right job has neither, and still fails. Such an upsert makes each event's lists a few more times.

**Test.** `UnchangedRowsTest`.
