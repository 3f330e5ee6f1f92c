# Four counters told a job what its runner had run before

Status: fixed.

Found by a model, testing the workers with a driver of its own. Warm and cold JVMs differed in the names of pools' threads, in `java.rmi.server.UID`, in the numbers of `java.util.logging`'s records, and in the `ThreadLocalRandom` of Flink's Netty.

**Cause.** Each is a static counter that outlived the trial.

**Fix.** Every pool of a trial has the number 1. `UID` and `LogRecord` are rewound before the job first uses them. Netty's generator is reset like a job's class.

**Cost.** A job that writes one of these has other digests.

**Test.** `HistoryLeaks` and `HostClassesTest`. With Flink 2.3's own jar, three trials of one seed drew three numbers before, and one after.
