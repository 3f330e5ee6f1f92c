# On MySQL, an upsert that never updated its total passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the clients and connectors.

**How it showed.** Four jobs passed that are wrong on MySQL 9.6: one that assigns its version column first, a `float` total, an `unsigned` one with refunds, and keys that differ only in case.

**Cause.** H2's MySQL mode takes the syntax, and keeps its own meaning.

**Fix.** `MysqlRules` puts each assignment's value in the place of its column in the later ones, and translates `float`, `unsigned`, `datetime`, `timestamp`, `char` and `varchar`.

**Test.** `TableContentsTest`. Its expected rows are those that the tester saw on the real server. Each of its three cases for this bug fails with its rule taken out.

**What is left.** No test runs a real MySQL, so other differences may remain. Accents are still told apart, an unsigned `decimal` takes negative values, and an unsigned overflow has a constraint's SQLSTATE.
