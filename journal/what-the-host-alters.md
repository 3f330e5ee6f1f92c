# Where the host alters a job

Three false passes had one cause: the job in the trial was not the user's. This list comes from reading the planner, the bindings and `Internals`. An alteration is removed, or some seeds go without it, or the result names it.

| Alteration | Why | What answers for it |
|---|---|---|
| The chain was cut before a file or Iceberg writer | To keep the end of the input from it | [Removed](bugs/catch-around-file-sink-passes.md) |
| Asynchronous state lost its time to live | An oversight | [Removed](bugs/async-state-ttl-ignored.md) |
| A JDBC sink's batch size is 1 | Its timer needs a thread | [Half of the seeds keep the size](bugs/jdbc-upserts-are-never-batched.md). None keeps the timer |
| Records and state skip serialization | Speed | Some seeds take no shortcuts |
| The state backend and the checkpoint storage are the host's | A trial has no disk | Seeds copy state as RocksDB does, by turns |
| Buffer time-outs, latency markers and the state changelog are off | They need threads | The simulator draws the delays |
| Checkpoints come at the trial's pace, and the host lets barriers overtake | A trial covers hours | `faults.checkpoints`; time-outs are held to the job's own interval |
| A source's fetching is replaced, also that of a source function or `readFile` | The log is simulated | `check` says which parts are real |
| A sink is replaced, or a lookup stubbed | Only where the spec asks | `assume.sink-guarantee`, `pipeline.stubs` |
| Sinks write to the trial's folders and brokers | They are simulated | Their real places are compared |
| Pools and compaction run in place | A trial has one thread | `assume.harmless-pools` |
| HikariCP hands connections over through a queue | [It would spin](bugs/hikari-pool-spins.md) | The borrower gets the same connection |
| An endless source ends | A trial must | File and Iceberg writers are not told, and outputs owe rows before the end |
