# On a small disk, a restart while the release is stored stops runs for ten minutes

Status: open.

Found by a model, testing the fixes to the cluster. A lone coordinator with 800 MB is restarted when it has stored 300 MB of its release. It is then not ready, and begins no run.

**Cause.** [It waits for room for the whole release](bug-small-disk-keeps-no-release.md), and the chunks of the first attempt stay for about ten minutes.

**Why it is open.** Packing the release takes that room again. No fix has been tried yet; deleting those chunks first should do.

**Test.** `checks/open-bugs/run operator/half-kept-release-blocks-all-runs` shows it on the packaged product.
