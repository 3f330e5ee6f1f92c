# A runner refused a right SQL job after its earlier commit

Status: fixed in 0.6.0.

Found by a model, testing the workers. A `RAW` type of the job's own class was rejected as differing from itself.

**Cause.** Calcite interns types in two static caches, by a digest with the class's name and not its loader.

**Fix.** When the loader changes, raw and structured types are taken out of both. Other types stay, since the planner's constants may hold them.

**Test.** `SqlAcrossCommitsIT`, on both releases of Flink. The finder's script passes. The test was later seen to fail with the fix taken out.
