# A race on a known library's static field passes

Status: fixed, as a limit that each pass states.

Found by a model, reading the code. Only the static fields of the job's own classes are watched. Timers' calls that overlap under asynchronous state are not modelled either.

**Fix.** Libraries have many benign races on caches, so [one rule for static fields](../one-rule-for-statics.md) leaves them out. What was wrong is that a pass did not say so. Each now lists the static fields of libraries, and races between threads, as not checked.

**Test.** `ClusterMistakesIT.aPassSaysWhatOneThreadHides`.
