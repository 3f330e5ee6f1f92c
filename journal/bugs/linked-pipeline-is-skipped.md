# A pipeline behind a link was skipped

Status: fixed.

Found by a model, testing the gate. A folder held a right pipeline and a link to a wrong one. The gate said "PASS 1 pipeline".

**Cause.** The search did not follow links to folders, and said nothing.

**Fix.** It follows them, and visits each real folder once. A link to a folder above itself is left out, or it would bring in the whole repository.

**Cost.** A link to a large tree makes the search longer.

**Test.** `SpecPathsTest`.
