# An upsert with a list may fail for skipping an unchanged row

Status: open.

Found by a model, trying right jobs.

**Cause.** A copied list is compared apart from the formulas, and counted as an ignored field. That [switched skipping off](bug-ignored-field-fails-other-habits.md).

**What was tried.** A row's hash now covers its lists, maps and bytes. That alone let the finder's wrong twin pass, which overlooks a change of the list: an event's lists are drawn from its other values, so they never changed alone there.
So skipping is allowed only in a trial in which one did, as with an input that has an id or a time (`UnchangedRowsTest`). The finder's right job has neither, and still fails. Lists need dice of their own.

**Test.** `checks/open-bugs/run trial/upsert-with-a-list-cannot-skip-unchanged` shows it on the packaged product.
