# A jar with a repeated entry was called damaged

Status: fixed.

Found by a model, testing the gate. A fat jar held a class twice with other bytes, as Gradle can leave it. It was refused as "cut short or damaged", except by runners that remembered those classes.

**Cause.** `NamedFlinkClasses` read each listed entry. `ZipFile` finds the bytes by name, so the later entry's were held to the earlier one's checksum.

**Fix.** The entry is looked up by name too, as the class loader does. The other readers of `PartialJars` already did.

**Test.** `NamedFlinkClassesTest.ofARepeatedEntryTheLaterOneCountsAsForJava`.
