# A library's deep recursion can pass warm and overflow cold

Status: open.

Found by a model, mending the stack's limit. [Frames are counted](bug-warm-runner-hides-stack-overflow.md) only where the job's own code, a regular expression or Java's serialization takes part.
A recursion wholly inside a known library, such as Kryo copying a very long linked list, still meets a limit in bytes.

Counting there means parsing every method of every library as it loads, and a counter on Flink's hottest paths. That has not been tried.

**Test.** `WarmJvmTest`, expected to fail.
