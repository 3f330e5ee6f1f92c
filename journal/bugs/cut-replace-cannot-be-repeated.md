# A `cluster replace` that was cut short could not be repeated

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**How it showed.** The leader finished the change. The repeat said "'b' is not a coordinator", and the clients' files kept the old addresses.

**Cause.** The command refused before the work in its own folder.

**Fix.** If the folder has the leaver's file and the newcomer is in, it does that work, for `remove` too. A newcomer that is silent when the leader asks
is a 409 and no longer bad input, so its file is not put aside while it may be restarting.

**Test.** `ClusterIT`'s test of a restore and a replacement, and the find's script.

**Cost.** Removing a former member again now succeeds.
