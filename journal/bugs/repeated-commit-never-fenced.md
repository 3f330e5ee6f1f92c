# The simulated broker took a repeated commit that Kafka 4 fences

Status: fixed in 0.6.0.

Suspected by a model when `BrokerFidelityIT` [failed once](../checking-the-fixes.md#the-fourth-look), and settled by another on a real broker.

**How it shows.** A stock Kafka 4.2 broker has transactions of version 2. The connector's own `KafkaCommitter`, with client 4.2, was given saved transactions as after a restore, five times each:

| The transaction | Answer |
|---|---|
| Was committed by its writer | `ProducerFencedException`, every time |
| Was pending, also right after a fenced one | Committed |
| Was committed by an earlier restore | Taken if it was that producer's first, and otherwise fenced |

So the fence is the rule there, and no rare race. The simulated broker took every repeated commit, as version 1 does.

**Who is affected.** Not `KafkaSink`: its committer reports the fence as a known failure, closes that producer, and goes on. All 20 rows of the run were read exactly once.
A sink of the job's own is, if it resumes transactions through the connector's internal producer or by reflection. If it throws on the fence it cannot restart on Kafka 4,
and if it writes the rows again it duplicates them. Such a sink that throws passed 40 of 40 trials.

**Cause.** A commit of version 2 raises the epoch, and the checkpoint holds the old one. `TransactionalId.end` never raised it.

**Fix.** Half of the brokers offer version 2, by the seed. A client takes it up if its jar can, which is from `kafka-clients` 4.0.

| The producer | Its commit or abort |
|---|---|
| Took the id itself | raises the epoch. Its own repeat is taken, and a new producer's is fenced |
| Only resumed the transaction | goes by version 1. Once that is answered, it raises the epoch to move to version 2, and every repeat is fenced |

The real client moves at its first commit only if it has already heard from the broker, and otherwise at its second. A trial takes the first, which is the worse.
A first draft had it never move, and so could not fence a sink that resumes every transaction.

The sink that throws now fails 15 of 40 trials as a `crash-loop`, and its twin that goes on passes all 40. The cause is `repeated-commit-fenced`: the existing rule took any fence for a clash of ids.

**Tests.** `OwnTransactionsIT` has both sinks, and `ConnectionTest` the rules. `BrokerFidelityIT` is back on a stock broker, and also keeps the one with version 1. All 23 answers and the rows must be the simulated ones on each.
Its resumed producers first ask for metadata, which settles the race on the side that had made the test fail.

**What else was run.**

| | Result |
|---|---|
| `KafkaSink` of connectors 3.4, 4.0 and 5.0 with client 4.2; the SQL connector; `POOLING` with an unchained committer | 12 of 12 pass, each |
| The sink that throws, with client 3.9 | 12 of 12 pass |
| The 18 planted bugs of `flink-risk`, 12 small trials each | the same counts before and after |
| Two cases of 0.5.0, `join-state-not-saved` and `gap-loss` | both show their bugs |

**Cost and limits.** A sink that throws on the fence is right on brokers with version 1. With client 4 it now fails until `assume.settings` names `transaction.version`.
The move to version 2 is no request of its own in a trial, so no fault falls inside it. A sink that writes its rows again on the fence was not run.
