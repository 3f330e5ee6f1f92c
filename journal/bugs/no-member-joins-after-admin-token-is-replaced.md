# No member joins once the first admin token is revoked

Status: fixed.

**Found by** a model, testing the operator's tools. Once `admin.yaml` had been replaced by a token of `token create`, `cluster replace` waited for a newcomer that was running.

**Cause.** The command asked the blank newcomer for its status with that token, which only the log knows.

**Fix.** It asks with the certificate that it has just made for the newcomer. `/health/live` needs no credential, but does not say who answers, and the old member may still hold the address.

**Cost.** None.

**Test.** `LandmarkStepsTest.aMemberJoinsUnderATokenThatOnlyTheLogKnows`.
