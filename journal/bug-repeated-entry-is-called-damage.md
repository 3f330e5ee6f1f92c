# A jar with a repeated entry is called damaged

Status: open.

**Found by** a model, testing the gate.

**Kind:** false fail.

**Promises:** the deployed jar runs unchanged. A fat jar holds one of the job's class names twice, with other bytes, as Gradle's DuplicatesStrategy.INCLUDE or WARN leaves
it. Java loads the later one, and SplitJar takes care to keep that order.

**Expected:** the later class is tested, or a refusal names the repeated entry.

**Happens:** "is not a readable jar: it is cut short or damaged ... Build or copy it again". On a cluster, runners that met those classes in earlier commits pass its
trials, and new runners call them inconclusive.

**Cause:** NamedFlinkClasses.in reads every listed entry. ZipFile finds it by name, so PartialJars.readPresent holds the later entry's bytes to the earlier one's
checksum. Entries that namedBy remembers are not read.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run gate/repeated-entry-is-called-damage` shows it on the packaged product.
