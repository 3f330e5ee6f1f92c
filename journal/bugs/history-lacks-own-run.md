# An old run was missing from its own history

Status: fixed in 0.6.0.

Found by a model, reading the dashboard in a browser. And with exactly 50 runs left, "Older runs" led to an empty page.

**Cause.** The history began before the run, and a full page always had a next.

**Fix.** It begins at the run, and a page has a next only if a run follows.

**Test.** `PagesAgreeTest`, in Chromium, has one for each half. Both fail with the fix taken out.

**Cost and limits.** None.
