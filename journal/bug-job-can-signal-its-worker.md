# A hostile job can signal its worker's processes

Status: open.

Found by a model, reading the workers' code. Runners have [no PID namespace](isolating-runners.md), so code that gets out of the JVM's sandbox can kill or pause the agent and other runners.
That costs time, and no verdict: a runner that is killed from outside is the machine's failure.

A PID namespace puts a second process between the agent and the JVM, whose CPU time, memory and exit code the watchdog reads. That has not been built.

**Test.** `IsolationTest`, expected to fail.
