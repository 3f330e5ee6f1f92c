# A lagging node refuses a new token for good

Status: fixed.

**Found by** a model, testing the cluster's answers to its clients. A follower behind a slow link answered 401, which no command retries.

**Cause.** It took itself for current, since it had applied all that it had heard of.

**Fix.** A token that a node has never heard of is refused only after a read barrier, so a follower redirects. A revoked one is refused at once, since revocation is for good. A browser's password is treated alike.

**Cost.** A wrong token gets 503 while there is no leader.

**Test.** `AuthenticatorTest`, and `AccessTest.aNodeWithNoMajorityShowsNoJarAndGivesNoFinalAnswer`.
