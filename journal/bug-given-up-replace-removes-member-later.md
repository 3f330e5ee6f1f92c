# A replacement that was given up removes a member later

Status: open.

**Found by** a model, testing the cluster and the operator's tools.

**Kind:** a member is removed that nobody wants removed.

**Promises:** `add` adds; `remove` removes. `cluster replace OLD d` is under way when d dies, with a vote but not yet every jar. The operator gives the replacement up:
Ctrl-C, and `cluster remove d`, which confirms the members a, b, c. Later d is set up afresh, and joins with a plain `cluster add`.

**Expected:** the members are a, b, c, d, as in the control, where the command that was given up was an `add`.

**Happens:** as soon as d is ready, the leader removes OLD, a healthy member, by itself.

**Cause:** StopService.replace goes on after its caller has hung up. NodeService.add polls the newcomer for 25 minutes (HEAL_MILLIS) without looking whether it is still a
member, and then `remove(id)` follows.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run cluster/given-up-replace-removes-member-later` shows it on the packaged product.
