# An upgrade to another catalog of one server passed

Status: fixed.

**Found by** a model, testing [the rule for another warehouse](upgrade-to-another-warehouse-passes.md). A new version changed a REST catalog's `prefix`, or Glue's `glue.id`, and the run proved that nothing was lost.

**Cause.** A place had only the address, the warehouse and the name.

**Fix.** It has those two options as well. The region is left out, since a right upgrade may only spell out the machine's own.

**Test.** `WarehouseTest.anotherCatalogOfOneServerIsAnotherPlace`.
