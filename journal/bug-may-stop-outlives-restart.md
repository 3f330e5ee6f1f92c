# A member that has restarted can still count as stopped

Status: open.

**Found by** a model, testing the cluster and the operator's tools.

**Kind:** hang (a rolling restart stands still).

**Promise:** a yes of `may-stop` holds until the node has restarted. A coordinator has died. The operator does `may-stop X && restart X`, and X becomes ready. Then the
leader changes.

**Expected:** `may-stop` of another member says yes, since all three are ready. So it does in the control, with no election.

**Happens:** exit 3 for ten minutes: "Somebody was told that X may stop. That holds until it is back from a restart".

**Cause:** StopService.isBack. A permit with UNKNOWN_START is dated by seenAtMillis, which is in one leader's memory, so a later leader takes X's present process for one
from before the permit.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run cluster/may-stop-outlives-restart` shows it on the packaged product.
