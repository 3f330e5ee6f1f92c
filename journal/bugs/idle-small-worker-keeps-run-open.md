# A small worker that might not try a seed kept its run open for ever

Status: fixed in 0.6.0.

Found by a model, testing the workers. Two large workers, one with a full disk, and four small ones ran a commit that loops. After eight minutes the run had neither ended nor said what it waited for. With two small workers it ended after five.

**Cause.** Two rules disagreed. A seed with three witnesses is kept from further small workers while a large one could still try it, and one that keeps handing the commit back counted as such. And a run was stuck only once *every* worker had tried every open seed.

**Fix.** A worker that keeps handing a commit back is no longer waited for there, and a worker counts as stuck on a seed that it may not try. The two had drifted apart inside one class with three jobs, which is now `Roster` (how each worker has fared), `InconclusiveQuorum` (who is believed) and `Impasse` (when to give up).

**Test.** `SickWorkersTest.aRunEndsIfALargeWorkerHandsItBackAndOnlySmallOnesAreLeft`. Without the fix it fails with 4 and 12 small workers. The finder's script passes, in its short form.

**Cost.** In that state every small worker tries the seed once.
