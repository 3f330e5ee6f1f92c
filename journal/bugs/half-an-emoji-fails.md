# A right copy failed on a text that ends in half an emoji

Status: fixed.

Found by a model, testing recorded inputs and chains. The finding's expected and actual rows printed alike.

**Cause.** True texts are kept as UTF-8, which turns a lone surrogate into `?`. In the same way, different binary keys became one text.

**Fix.** Such a record is refused, with its line and its field. A field that the contract does not describe may hold anything.

**Dropped.** Keeping the surrogate. Whether a right job does depends on whether Flink serializes the row on its way, so no one row is the right one.

**Cost.** The field must be left out of the contract, or the line mended.

**Test.** `RecordedFileTest.aDamagedLineIsNamedByItsNumber` and `aBinaryKeyIsNotTakenForText`.
