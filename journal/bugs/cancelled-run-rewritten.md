# A cancelled run's page contradicted itself

Status: fixed in 0.6.0.

Found by a model, reading the dashboard in a browser. Its counts rose after its end, its first failure came after its end, and an open tab kept the old outcome.

**Cause.** Verdicts belong to the commit, and an ended run counts on by design, so that a late disagreement takes a pass away.

**Fix.** The page of a run that stopped early says so, and stays live while seeds are missing. A failure after the end has no time.

**Test.** `PagesAgreeTest`, in Chromium. It fails if the page does not stay live.

**Cost and limits.** Such a tab keeps polling. The counts at the moment of the end are not stored.
