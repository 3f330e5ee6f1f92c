# Two Iceberg tables with one last name counted as one table in two places

Status: fixed.

**Found by** a model, testing [the rule for another warehouse](upgrade-to-another-warehouse-passes.md). A job wrote two outputs to `bronze.payments` and `silver.payments`, and was inconclusive.

**Cause.** Places were kept by a table's last name alone.

**Fix.** They are kept by its output too.

**Test.** `WarehouseTest.theTablesOfTwoOutputsMayShareTheirLastName`.
