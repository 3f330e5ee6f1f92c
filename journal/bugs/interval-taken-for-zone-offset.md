# An interval as long as the zone's offset was taken for a change of zone

Status: fixed.

Found by a model, testing SQL scripts. In Shanghai, an order was due eight hours after it was placed. The right script failed its own text as a query, and one that forgot the hours passed.

**Cause.** `LocalZone` took any sum of that length for the cure that its refusal advises.

**Fix.** Only `TIMESTAMPADD`, which it advises, counts as that. A plain interval is refused like any other use of the zone. A deadline that is written with `TIMESTAMPADD` still cannot be told from the cure.

**Test.** `ScriptTimesTest`.
