# A script could change `store_id` in its sink's address

Status: fixed.

**Found by** a model, testing [the comparison of addresses](ddl-options-not-compared.md). An HTTP sink went from `?store_id=17` to `?store_id=99`, and passed.

**Cause.** Every parameter with `store`, `auth` or `cache` in its name was free, for the sake of `trustStore`, `authSource` and `cachePrepStmts`.

**Fix.** Only key stores and trust stores are free, and `author` and a cache's name or id are not. `user` and `region` stay free, as they are among a table's options.

**Test.** `AgreedTablesTest.ofAnotherAddressThePathMayNotChange`.
