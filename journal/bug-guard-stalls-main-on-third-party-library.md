# The guard kept a job from starting if its decoder called a large library, such as fastjson2

Status: fixed.

**Found by** a model, testing the fixes to the guard. `WatermarkGuard.of` spun for minutes in the job's `main`.

**Cause.** [The digest of decoders](bug-guard-misses-shift-outside-the-assigner.md) read every unlisted library, with no bound. Held values that all refer to each other stalled it too,
and a long chain of them, or an `Error` from a static initializer, ended `main`.

**Fix.** The digest has a `Budget`, in steps and not time, so that it is the same on any machine. If a small one runs out, it starts again with a larger one, and reads only the packages that begin as a function's does, such as `com.acme`.
If that runs out too, or anything is thrown but a failure of the JVM, the code counts as unreadable: the job starts, the guard covers only failovers, and a run says so.

**A wrong guess.** One budget for both attempts had to be large enough for a job's own code. A job that called Byte Buddy then waited 15 s at each submission.

**Cost.** With fastjson2, JsonPath, jsoup, SnakeYAML or Byte Buddy, the digest takes 0.4 to 1.7 s. [An edit in packages that are left unread is not seen](bug-guard-misses-shift-outside-the-code.md).
To read a computed constant, the digest initializes its class in the client, and waits for that.

**Tests.** `DecodersTest` calls Byte Buddy. `StampsTest` has the values and the initializer.
