# A topic pattern that matched the job's own output passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** `payments.*` beside the output `payments-large` passed 20 of 20. On Kafka, 160 events gave 800 rows.

**Cause.** A pattern was matched only against the inputs.

**Fix.** `TopicUses` holds each source's subscription against the topics that the sinks really name, and refuses a loop. A topic that only a record names makes the trial inconclusive. Two outputs in one topic are refused in the same way. Matching the contract's names, as was suggested, would refuse a job whose output is a table, or is bound to another topic. Releases are kept apart, so that the commit which mends a loop is not refused for its predecessor's sink, and so are clusters with no address in common, for a job that mirrors a topic.

**Test.** `OutputPlacesIT`. `OutputFidelityIT` shows the loop on a real broker.

**What is left.** One cluster under two addresses is taken for two. A previous release that has the loop itself is still refused.
