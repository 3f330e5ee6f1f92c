# The guard dropped a topic that was added behind a `HybridSource`

Status: fixed.

**Found by** a model, testing the connectors on a MiniCluster and Kafka. A job was stopped with a savepoint, got a second topic, and was resumed. The window dropped all 100 of that topic's events as late. Without the guard it counted them.

**Cause.** The guard looked for topics in two fields of the outermost source. Finding none, it saved none, and so took every source that it could not read for unchanged.
The same held for a `FileSource`'s new folder, other brokers, a new topic under a pattern, and any other source that had replaced one with no uid.

**Fix.** The default is turned round. `Subscription` reads the connectors that it knows: Kafka's two sources with listed topics or partitions, files, number generators, and hybrids of those.
Any other source gets a name that only this submission has, so its watermark outlives a failover and no deployment. A team that knows better lists the source's uid in `tidemark.guard.unchanged-sources`.
The inputs must now be equal: a source that was removed may have led the watermark past an idle one.

Nothing in a graph shows that a release stamps its events earlier, or that offsets were moved back. There the guard only warned, while the window dropped hours of events.
`FirstRecords` now stops a job with a new id if the restored watermark alone makes 33 of a subtask's records too late, before any is ahead of it. The message says how to reset the guard.

| Option | Why not |
|---|---|
| Search every field of a source for topics | It finds some, and again takes the rest for none |
| A digest of the serialized source | A source may read its topics from the environment as it opens |
| Flink's job id as the submission | It can be fixed in the configuration. That is good enough for the stop, which must never strike in a failover, and not for trust |
| Take the watermark back once the records refute it | Later tasks have it already |

**A wrong guess.** The stop first counted every record behind the watermark. It then stopped the JDBC example, resumed on 300 payments that were within its allowed lateness. `Lateness` now asks the window.

**Cost.** Behind a pattern or an unknown source, windows can reopen at a deployment, as in plain Flink, and a trial of an upgrade says so. Savepoints of 0.6.0 and 0.7.0 are trusted where they list the topics;
for files and hybrids they list nothing, so the first restore sends no watermark. A deployment that happens to begin with 33 too-late records on one subtask is stopped though nothing is wrong.
[A shift back that is smaller than the disorder was not seen](guard-misses-small-shift-of-time.md). [A restart has since replaced the stop](../guard-gives-its-watermark-up.md).

**Tests.** `InputsTest` compares nine sources pairwise. `SideBySideIT` has the unknown source, its failover, and the stop with its advice, on a MiniCluster.
