# `declare-gone` presents a retired key

Status: fixed.

**Suspected by** a model, testing the fixes to the cluster, **which then withdrew it.** It expected the command to take a former member's file after a replacement and a rotation.
On a real cluster the command worked. This page first called that a find, which was wrong: no run has shown the failure, and no release had the code.

**Why it held.** `replace` and `remove` rename the former member's `coordinator.yaml`, so the command does not see it.

**What was left of it,** by reading only. [The command](revoked-admin-declares-member-gone.md) took the first folder in the listing. A member that is removed over HTTP, or from another copy
of the secrets, keeps its file in this one. A rotation renews only the files of members.

**Fix.** It takes the file that was written last. In a copy that lost its times, `--config` still chooses.

**Test.** `DeclareGoneTest` makes each of three files the newest in turn. It fails with the fix taken out. It tests the choice, and calls no cluster.
