# After a restart an annotation's enum was not the enum's constant

Status: fixed in 0.6.0.

Found by a model, testing the workers. A right job that compares them with `==` failed.

**Cause.** The JDK keeps an annotation's values, and a simulated restart makes the constants anew.

**Fix.** The patched JDK looks each such value up again when it is asked for.

**Test.** `HistoryLeaks.enumOfAnAnnotation`, in `LeaksTest`. The finder's script passes.

**Rejected.** Not resetting such an enum, which would let its state survive a restart. **Not covered.** A JVM without the patch.
