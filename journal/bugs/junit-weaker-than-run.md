# Under JUnit a wrong job passed, a looping one hung the build, and a warning was missing

Status: fixed in 0.6.0.

Suspected by a model, from the manual, and then tried. A pipeline that drops a record where the default charset is ASCII fails under `run`, and passed under `@TidemarkTest`. One with an endless loop never returned.
Seeds that all took shortcuts passed without the line that `run` prints for that.

**Cause.** Trials ran in the test's own JVM, which has neither the patched JDK nor a supervisor. The extension also wrote its own summary.

**Fix.** Trials run in the command line's runner, with its watchdog, and a method's first pass runs again in a second process. In a JVM that is being debugged each trial runs there first, for the
breakpoints, and that verdict is dropped. The summary has the warnings about shortcuts and about `compare`. A case whose pinned fault does not strike is an error, as under `replay`.

**Test.** `JunitExtensionIT.aPlainJvmIsToldAllThatTheCommandLineIs`. Its first seeds all had UTF-8, so the wrong job passed them under `run` too. The three faults were seen on the build before the fix by calling its `EmbeddedTrials`
from a plain JVM, where the loop was stopped after 90 s. The test fails with the trials put back in its own JVM and the warning taken out: the wrong job passes, and the line is missing. The loop was left in its runner for that. No test makes the second process disagree.

**Cost and limits.** Each method starts two JVMs, and warms them up anew. Agents of the test's JVM, such as JaCoCo's, no longer see the pipeline run.
