# An error sends a name of 7 MB back

Status: fixed.

Found by a model, testing the cluster of 0.7.0. The refusal was as large as the request.

**Cause.** Messages quote what they refuse, at any length.

**Fix.** A refusal keeps 4,000 characters of each end of its message.

**Test.** `RefusalsTest`.
