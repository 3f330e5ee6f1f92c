# Faults that no trial has, and why no job is refused for them

A job that provably depends on something that no trial has must not pass. For these we found no such proof. This was reasoned, and not run.

| What no trial has | Why a job does not show that it depends on it |
|---|---|
| Debezium's null `before`, truncates, incremental snapshots and Base64 decimals | The database's and the connector's settings decide them, and neither a job nor a spec holds those. A refusal would strike every changelog job |
| A resend inside one instant | It strikes right and wrong temporal joins alike |
| A torn line | Any sink that appends in place can leave one, and whether that harms is up to its reader |
| A refused commit of offsets | Flink's source only logs it. The harm is that of a lost notice, which trials have |
| A second job after a blocking `execute` | It runs only if the first ends. A second call in the code proves nothing, since it is often another branch |

A savepoint of the guards of 0.6.0 and 0.7.0 names no folder of a `FileSource`, and the source's own state is with its coordinator, where no operator can read it. So the guard cannot tell that the folders are the same,
and starts without that watermark, once. Trusting it would drop an added folder's events.
