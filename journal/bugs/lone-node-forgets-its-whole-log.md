# A cluster of one that had lost its whole log could start empty

Status: fixed in 0.6.0.

Found by a model, reading [the fix for a lost segment](lone-node-serves-without-its-log.md). That fix keeps its note inside `log`. With all of that folder gone before the state's first flush, nothing said that there had been a run.

**Fix.** A lone node that has jars and no log does not start, and names the cure. A table that is found damaged at the start now names the cure too.

**Test.** `DamageTest.aLoneNodeThatLostItsWholeLogBeforeItFlushedDoesNotStart`, and `aTableThatIsFoundDamagedAtTheStartIsNamedWithTheCure`.
