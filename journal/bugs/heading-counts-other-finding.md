# A page gave two counts for one finding

Status: fixed in 0.6.0.

Found by a model, reading the dashboard in a browser. A heading said 1,789 trials, and the list of findings 1,751.

**Cause.** A heading counts trials by their main finding, and joins kinds that have one cause. The list counts every trial that has the finding.

**Fix.** Both numbers were right, and each now says what it counts.

**Test.** `PagesAgreeTest`, in Chromium, for the list and the heading. It fails with the list's words taken out.

**Cost and limits.** None.
