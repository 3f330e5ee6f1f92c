# All tasks shared one value of a thread-local

Status: fixed in 0.6.0.

Found by a model, testing suspected gaps. A value that one task set was read by another, which on Flink sees none: that wrong job passed. A right job whose tasks each set their own failed.

**Cause.** All tasks run on one thread. The watcher objected only to some calls of `set`, and an objection does not withdraw a finding.

**Fix.** The pipeline's calls of `get`, `set` and `remove` go to `TaskLocals`, which keeps a value for each task and attempt. The objection stays only for a subclass whose calls cannot be redirected.

**What we did not do.** Swapping the thread's own map at each turn needs no redirects, but it would also swap the harness's thread-locals and the JDK's buffers, some of which are freed only when their thread ends.

**Test.** `MachineHazardsIT`: `thread-local` fails, as it does in `MachineFidelityIT` on two task managers, and `own-thread-local` passes.

**Cost.** Two hash look-ups for each use of a thread-local.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.
