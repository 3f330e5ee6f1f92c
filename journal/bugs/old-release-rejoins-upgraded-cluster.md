# An older release opened data that it misreads

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**How it showed.** 0.4.0 started on 0.5.0's folder, led, and passed an inconclusive run. It took the newer backup too.

**Cause.** Nothing that it checks had changed.

**Fix.** Once all members run 0.6.0 they agree by a new command, `agree-2`, which writes storage format 2. Older releases stop at either. Backups say
`tidemark backup 2`. From now on no number is needed: a node refuses a state whose agreed words it does not all know.

**Test.** `VersionFenceTest`, and the find's script with 0.4.0. The same script with 0.5.0 as the old release passes too.

**Cost.** After the agreement, going back takes a backup from before it. A mix of 0.5.0 and 0.6.0 cannot shut 0.4.0 out.
