# The guard kept a job from starting if its decoder called a large library, such as fastjson2

Status: fixed.

**Found by** a model, testing the fixes to the guard. `WatermarkGuard.of` spun for minutes in the job's `main`.

**Cause.** [The digest of decoders](guard-misses-shift-outside-the-assigner.md) read every unlisted library, with no bound. Held values that all refer to each other stalled it too,
and a long chain of them, or an `Error` from a static initializer, ended `main`.

**Fix.** The digest has a `Budget`, in steps and not time, so that it is the same on any machine. It skips more libraries by name.
If the budget runs out, or anything is thrown but a failure of the JVM, the code counts as unreadable: the job starts, the guard covers only failovers, and a run says so.

**A wrong guess.** A second attempt that read only the packages of the job's functions [lost events](shift-in-sibling-package-unseen.md).

**Cost.** A large library that is not listed spends the budget at each submission. That took 15 s with Byte Buddy, before it was listed.
To read a computed constant, the digest initializes its class in the client, and waits for that.

**Tests.** `DecodersTest` calls Byte Buddy. `StampsTest` has the values and the initializer.
