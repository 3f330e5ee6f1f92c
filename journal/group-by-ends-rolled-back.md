# A `GROUP BY` into PostgreSQL that ends with a rolled-back row

A model, testing the connectors, saw this in 5 of 48 trials. A plain count and sum by key, through the JDBC connector on Flink 2.2, then failed 4 of 43.

We read one of those. Its task had died in a commit that was applied after its death, and a key ended with the total of 22 events in place of 24. That fits the
[late write of a dead task](../docs/flink-jdbc.md), against which the connector's upsert has no condition. So we take the finding for true, and changed nothing.
That seed passes with `fenced-store` assumed.
