# The manual left out that a new retention needs a restart

Status: fixed.

**Found by** a model, testing the cluster and the operator's tools. An operator lengthened `retentionDays` as the manual said, and a commit expired by the old value.

**Cause.** A node reads its settings when it starts.

**Fix.** The manual names the restart. Reading the file again would not do: the shipped systemd unit gives the node a copy of it.

**Cost.** None.

**Test.** None: the product is unchanged.
