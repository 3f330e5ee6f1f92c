# An inconclusive run had a full green bar

Status: fixed in 0.6.0.

Found by a model, reading the dashboard in a browser. All its trials had passed without testing what the spec asks for.

**Cause.** The bar knew only the trials' counts.

**Fix.** It is grey if the run did not pass and no trial shows why.

**Test.** `PagesAgreeTest`, in Chromium. It fails with the fix taken out.

**Cost and limits.** None.
