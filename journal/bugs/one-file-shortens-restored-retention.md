# One member's file cut a restored cluster's retention

Status: fixed.

Found by a model, testing the cluster and the operator's tools. A backup with 365 days was restored. One member's file was raised from the default of 90 to 120, and the cluster then kept verdicts for 120 days.

**Cause.** A leader knew that the default in its own new file is nobody's choice, but took the default in the others' for consent.

**Fix.** One test of consent holds for every file.

**Test.** `PolicyTest.anUntouchedFileDoesNotConsentToCuttingARestoredRetention`.
