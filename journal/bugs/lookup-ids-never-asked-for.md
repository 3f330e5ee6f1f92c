# No event asked for a looked-up id

Status: fixed.

Found by a model, testing SQL scripts. With the shops 1001, 1002 and 2040, no lookup found a row, and a wrong formula on the looked-up fee passed.

**Cause.** Ids that lie far apart were not taken for codes. So the column became the key, with values up to 1,000, and nothing aimed at a key.

**Fix.** An implied key's range reaches the numbers that it is tested for, [some hot keys get those, and a run owes a hit](../met-conditions.md). Only keeping the column from being the key would have failed wherever a spec names it as one.

**Cost.** Only a table's first 16 rows are asked for.

**Test.** `ConditionsTest`.
