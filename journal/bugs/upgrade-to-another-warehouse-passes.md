# An upgrade to another Iceberg warehouse passed

Status: fixed.

**Found by** a model, testing the connectors. A new version wrote to `lake-dev` for `lake`, and the run proved that nothing was lost.

**Cause.** All catalogs share the trial's tables.

**Fix.** As [for folders](upgrade-to-another-folder-passes.md): a table that is opened in two places bars a pass, until `assume.settings` lists `spending.path`. A place is the catalog's address, the namespace, and the warehouse of a Hadoop or REST catalog.

**Cost.** A catalog that only gets a new address needs that line.

**Test.** `IcebergIT.anUpgradeToAnotherWarehouseDoesNotPass`.
