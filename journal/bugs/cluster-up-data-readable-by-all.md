# `cluster up` left data folders readable by all

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**Cause.** In a folder that existed, it made each node's `data` with the default mode, and the node left that as it was.

**Fix.** It makes them for the owner alone, also for `--restore`. Folders that exist are not changed: `chmod 700` them.

**Test.** `ClusterIT`'s test of a restore and a replacement, and the find's script.

**Cost.** None.
