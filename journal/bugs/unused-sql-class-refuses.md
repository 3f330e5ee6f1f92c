# Another job's SQL in the jar refused a job on the team's own Flink

Status: fixed.

Found by a model, testing `pipeline.flink-jars`. Any class of the job's package that names a `TableEnvironment` gets it the planner, which is harmless on a host. But if the team's jars had no planner, a DataStream job was refused for the SQL of its neighbour.

**The fix.** Without a planner in those jars, only the code that the main method can reach counts.

**Tests.** `TeamsFlinkTest`.
