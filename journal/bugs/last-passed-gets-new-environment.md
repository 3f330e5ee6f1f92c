# The previous release ran with the new environment

Status: fixed in 0.6.0.

Found by a model, testing the clients. A uid that came from a variable changed between two commits, and the upgrade passed.

**Cause.** A release had no `environment` or `files` of its own, and a trial supplied one set to all code. `-D` options in its `configuration` were lost in the same way.

**Fix.** A release keeps them, and `pipeline.previous` can state them. The sandbox switches variables, files and properties when the old `main` runs, and when tasks of either release are made.

**Test.** `WhichReleaseRunsIT`, `PlainMeaningTest`.

**Cost and limits.** The stored spec has two more fields, only if they differ from the pipeline's, so older commits keep their identity. Both releases still share `bindings`, `stubs`, the time zone, the locale and the charset, and a zombie of one sees the other's variables.
