# A verdict depended on its runner

Status: fixed in 0.7.0.

**Found by** models, loading a shared fleet and trying public jobs; the last row by the frozen corpus, which runs many jobs in one JVM.

| What reached the trial | How | Fix |
|---|---|---|
| Another pipeline's log level | Logging is never reset, and a loaded library served any commit with equal class files and an equal `logback.xml`. The level came from `${LOG_LEVEL}`, and reached the job through `isDebugEnabled()` | A library layer that has loaded a logging back end serves one commit |
| A property that another trial had set | The same, within one commit | Logging sees the properties that a process starts with |
| The worker's disk, through Flink | A file operation was allowed if no class of the pipeline was on the stack. Flink's CSV lookup has none | Only the harness's own classes may use the disk |
| The worker's disk, through logging | Logging may open files, and a configuration can include one | For logging, a file that is not supplied does not exist |
| Whether a query had run | Calcite made `DriverManager` do its one search for drivers, and a later job's was never found | A trial's first call makes it search again |

**The kind.** Each was an exemption with a comment that argued why it was safe: "nothing they keep reaches a result". Each was wrong.
So the net matters more than the fixes: one recheck of every run executes in a JVM that has loaded no other commit.

**Options for logging.**

- *Put the environment into the layer's key,* as the finder proposed. That mends the repro. But a configuration can also include a resource, read a supplied file or name a filter of the job's own, and each would need its place in the key.
- *Load logging in the commit's own layer.* Avro and Kafka link to SLF4J, which would tie every job's libraries to its commit. [That costs](../static-state.md) 79 ms a trial against 8 where a core sees 13 trials.
- *Tie the layer only once a back end is loaded.* Chosen. SLF4J itself holds only the choice of a provider, and the layer notes that file. A Flink job that logs through SLF4J gets the host's and loses nothing.

**A wrong guess.** I expected Flink to need the disk for its own ends, and began an allow-list. A log of every such call over the nine Flink examples was empty, so there is no list.

**Beside it.** `File.toURI()` of a supplied file was refused, since it asks for the absolute path. All questions about a supplied file's name now have fixed answers, and a refusal names its file.

**Tests.** `LoggingTest`, `WorkersDiskTest`, `DriversTest`, and `FileLeaks` in `LeaksTest`.
