# One pattern that matched vouched for all that its line tried

Status: fixed in 0.10.0.

**Found by** a model, testing [the fix for wrong patterns](wrong-pattern-beside-a-model.md).

**How it showed.** A model tried a list of patterns in a loop. No event matched one of them, and the job lacked that rule. The run passed.

**Cause.** `TextWatcher` noted matches by the model's line alone.

**Fix.** It notes them by line and pattern. A line is owed while any of its patterns has matched nothing.

**Test.** `ModelTextsTest.eachRegularExpressionOfALineMustMatch`.
