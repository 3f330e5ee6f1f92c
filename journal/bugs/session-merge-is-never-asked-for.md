# No trial need merge two sessions under a query

Status: fixed in 0.10.0.

**Found by** a model, testing the connectors.

**How it showed.** An `AggregateFunction` whose `merge` returns null passes 16 of 16 trials, with its values called proved. About one trial in 100 fails.

**Cause.** A query has no late events, no event is aimed between two open sessions, and no target asks for a merge.

**Fix.** `SessionBridges` aims three events in each trial whose span holds the gap. It keeps one key silent for just over the gap, and then sends two of its events out of order, within the allowed disorder. The job fails 16 of 16 trials.

**What is left.** No target asks for the merge. None is aimed if the input allows no disorder, if it is a sample or has lives, or if the sessions go by another field than the input's key.

**Test.** `ConditionsTest.anEventInTimeJoinsTwoSessionsOfItsKey`.
