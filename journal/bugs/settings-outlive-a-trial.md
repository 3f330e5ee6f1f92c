# Some settings of the JDK, of Flink and of logging outlived a trial

Status: fixed in 0.6.0.

Suspected by a model, reading the code, and shown by another. A job's `main` read 33 such settings and then changed each. A later trial in the same runner found 22 changed: among them `DriverManager`'s time-out, a security provider's entries, the root logger's handlers, markers, Kryo's log level, and Log4j's levels when they were set by a configurator. So a verdict could depend on what its runner had run before.

**Cause.** A part of the JVM is saved only before a call that is known to change it, and the list lacked these calls.

**Fix.** They are on it. What can be read is put back when the simulated process ends. A call that configures Log4j or Logback has them loaded afresh, as `setLevel` did.

**Left.** It is still a list, and a change through reflection on a private field is not seen. Log4j's configuration, its `ThreadContext` and the thread's name last through a restart, but not into another trial, so they replay.

**Test.** `LeaksTest`, with `SettingLeaks`, all of which fail without the fix. The settings of Flink, Kryo and Log4j were checked only by running that job again: it now finds none changed.
