# Work on a pool passed if a helper in another package handed it over

Status: fixed in 0.6.0.

Found by a model, testing suspected gaps. A helper started `CompletableFuture.runAsync` and read the result without waiting. A library's pool runs in place in a trial, which is the one schedule in which that is right.

**Cause and fix.** The same as for [statics in such a helper](library-statics.md): only known libraries may use pools now.

**Test.** `LeaksTest`, with `RefusedLeaks.workOfAHelperInAnotherPackage`.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.
