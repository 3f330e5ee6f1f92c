# An upsert with a list could not skip an unchanged row

Status: fixed.

**Found by** a model, trying right jobs.

**Cause.** A copied list is compared apart from the formulas, and counted as an ignored field. That [switched skipping off](bug-ignored-field-fails-other-habits.md).

**Fix.** A row's hash now covers its lists, maps and bytes. Without that, the fix for ignored fields would have passed a job that skips a change of the list.

**Cost.** Such an upsert makes each event's lists a few more times.

**Test.** `UnchangedRowsTest`.
