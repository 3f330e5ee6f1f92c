# `uncompacted-outputs` let an append-only table pass as an upsert

Status: fixed in 0.6.0.

**Found by** a model, testing the connectors. It was seen once, with an Iceberg table that held a window's older total beside the
newer.

**Cause.** A table's upserts are judged as records with keys, and the assumption, which is about topics, turned the rules of keys
off for them too.

**Fix.** Those rules always hold for rows in a table.

**Test.** `TablesTest.noAssumptionAboutTopicsExcusesOneThatIsOnlyAppendedTo`, on a scripted job. I did not run it on Iceberg
itself.

**Cost.** None.
