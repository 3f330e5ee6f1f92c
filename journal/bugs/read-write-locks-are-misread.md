# A cache under a read-write lock was taken for racy, and races under one passed

Status: fixed.

Found by a model, testing the fixes to trials. It saw a right cache reported. The false passes showed while that was reproduced.

**A wrong guess.** The lock's two halves seemed to count as two locks. But caches that used both in one method passed.

**Cause.** Such a cache often has one method to look up and one to store, and each method had to fill in what it lacked. The other way round, a read lock counted as keeping others out, and each hold [lasted too long](use-between-two-locked-blocks-passes.md).

**Fix.** Helpers may look up and store apart, if each of their callers in the source file does both, and stores nothing that it made of an entry. A read lock protects no call that changes one of the JDK's objects, such as `put` or `format`.
A constant that holds one half of a lock stands for the whole.

**Cost.** A job that fills a map or formats a date under a read lock no longer passes. A cache whose two helpers are called only from another file is still reported.

**Test.** `StaticIdiomsTest`.
