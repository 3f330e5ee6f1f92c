# Sinks on two Kafka clusters fenced each other

Status: fixed.

**Found by** a model, testing the connectors. A job wrote to two clusters with one transactional id prefix. That works on real brokers, and failed in trials.

**Cause.** The simulated broker knew an id by its name alone.

**Fix.** Producers that share no broker's address have separate ids, unless the spec [says that its addresses are one cluster](upgrade-to-another-kafka-cluster-passes.md). A whole second broker would have changed every seed's draws, and only the ids differ.

**Test.** `ConnectionTest.anIdOnAnotherClusterFencesNobody`.
