# A team that knows a chunk's digest can claim it, and read it

Status: open.

**Found by** a model, testing the fixes to the cluster.

**Promise:** docs/teams.md, a token sees "only its own team's specs, jars and recorded inputs"; the journal says that a digest is no secret ("may be in an old log, and a
pipeline can change hands"). 0.7.0 had no such guard. A pipeline is handed to another team. Its former owner gets 403 for its chunk (the control). It then submits a run
of its own pipeline that names the chunk, uploading nothing, and gets the bytes.

**Cause:** JarIntake.admit takes any chunk that the cluster holds, and Ownership.isOfACommit then counts it as the submitter's.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run cluster-fixes/named-digest-opens-other-teams-chunk` shows it on the packaged product.
