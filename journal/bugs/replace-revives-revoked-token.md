# A new coordinator brought a revoked token back

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**How it showed.** After `cluster replace`, the newcomer took the revoked token and refused its successor.

**Cause.** Its file got the grants of `authority.yaml`, which are those of the cluster's first day.

**Fix.** The command asks the leader for its grants and retention (`GET /v1/policy`), also when it is repeated. The leader refuses a newcomer that runs with others.

**Test.** `PolicyTest.aNewcomerMustHaveTheRunningClustersGrantsAndRetention`, and the find's script.

**Cost.** The command adds no member under a leader older than 0.6.0. A node that 0.5.0 added keeps its old list until its file is edited.
