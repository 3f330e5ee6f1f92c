# A static format passed if it was in another package than the job

Status: fixed in 0.6.0.

Found by a model, testing suspected gaps. A team's helper with a static `SimpleDateFormat` passed, and gave 6,008 wrong dates of 40,000 on Flink. So did any class of a job in the default package.

**Cause.** Only classes whose package began like the entry point's were watched. All else was trusted as a library.

**Fix.** The list is turned round. `KnownLibraries` names what is trusted, and every other class in the jars is the job's own, for statics, pools, parallel streams and weak references alike.

**Test.** `SharedWritesTest`, with `helperInAnotherPackage`. `LibrariesIT` still passes with no assumption.

**Cost.** A third party's library that is not on the list is watched like the job's code. If it keeps changing statics, the run names the field and asks for `harmless-statics`. If it uses a pool, it is refused.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.
