# No member joins once the first admin token is revoked

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** hang.

**Promises:** `add` and `replace`, the tokens of `cluster init` can be replaced while it serves. The operator makes a new administrator's token, revokes admin.yaml, and
puts the new file in its place. Later a coordinator dies, and is replaced as docs/operations.md says.

**Expected:** `cluster replace` ends within seconds, as it does in the control before the revocation.

**Happens:** it prints "Waiting for e to answer" and waits, though e runs. Its limit is 30 minutes (JOINER_WAIT_SECONDS). With the revoked file it exits 3 at once. A
revocation is for good, so no token of the manual can add or replace a member of this cluster again.

**Cause:** Membership.start polls /v1/node of the blank newcomer with the administrator's token. A token that is only in the log is unknown there (Authenticator.admit:
503), and the newcomer gets the log only after that poll.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/no-member-joins-after-admin-token-is-replaced` shows it on the packaged product.
