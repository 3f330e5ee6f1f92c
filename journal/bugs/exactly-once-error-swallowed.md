# A job that swallowed the errors of its exactly-once sink passed

Status: fixed in 0.6.0.

**Found by:** a model, trying the suspects of the last release.

**How it showed.** A `flatMap` with `collect` inside a catch-all passed 100 of 100. On Flink and Kafka it lost 4 of 4 rows.

**Cause.** Nothing could fail a send inside a transaction.

**Fix.** An outage fails it through its callback, and the transaction can then only be aborted: a further send or a commit throws.

**Test.** `OutagesIT`, and `BrokerFidelityIT` for the answers of a real broker. The latter fails if a failed record leaves its transaction open.

**A wrong guess.** We took the longest outage for the worst. It found this in 3 of 100 trials, and the at-least-once twin fell from 20 to 2. In a long outage some task's mailbox always meets an error first, and the restart mends what was swallowed. So six outages in ten now end as soon as one client has given up, which gave 11 and 10 of 100. A job that writes one row for each record still passed, since the mail about a failure always came before the next write. In Kafka the two race, so the report now waits for the task's next record. That job fails in 2 of 32. The at-least-once rate was [restored later](swallowed-send-found-half-as-often.md).
