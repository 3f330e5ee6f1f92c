# A MySQL table with a row format was refused

Status: fixed.

**Found by** a model, testing the connectors, which blamed spaces around `=`. The refusal said "does not take =". It also missed `MysqlXADataSource.setPort`.

**Cause.** The parser gives `ROW_FORMAT=DYNAMIC` as three options, with spaces or without.

**Fix.** Such words are read together. The data source has the setter.

**Cost.** None.

**Test.** `MysqlTest.aTablesOptionsMayHaveSpaces`. The setter has none.
