# Whether a lost jar was filled in hung on the garbage collector

Status: fixed in 0.6.0.

Found by a model, when `JarIntakeTest` failed once on a busy machine: filling an entry of a jar that had been deleted did not throw.

**Cause.** Two fixes met. One [keeps a jar's list of entries weakly](fat-jar-kills-worker.md), and the other [writes the list again](damaged-jar-cache-decides-verdict.md) before it is read from the disk. After a collection, a fill so made a new file, which the runner, with the lost one open, could not see. By reading, that runner then reported its machine and was replaced, so no verdict was at risk.

**Fix.** A fill of a file that is gone always fails. The jar is written again before the next runner opens it, as before.

**Test.** `SparseJarTest.aJarThatIsGoneTakesNoFillEvenIfItsDirectoryWasCollected`, seen to fail without the fix.

**Cost.** None.
