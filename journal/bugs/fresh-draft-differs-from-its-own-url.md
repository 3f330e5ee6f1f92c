# A script differed from the tables that `init` had just copied from it

Status: fixed.

**Found by** a model, testing [the comparison of addresses](ddl-options-not-compared.md). With `mongodb://db/?authSource=admin` the run was inconclusive: the script had `mongodb://host/`, and the file `mongodb://host`.

**Cause.** The last slash was cut before the free parameters were, and the file's address goes through both steps twice.

**Fix.** The slash that ends a path is cut last.

**Test.** `AgreedTablesTest.ofAnotherAddressThePathMayNotChange`.
