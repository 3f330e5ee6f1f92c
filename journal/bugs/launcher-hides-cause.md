# A launcher hid why the main method failed

Status: fixed.

Found by a model, testing a platform's launcher that calls the job's main method by reflection. Every error read `InvocationTargetException`, with advice about arguments. One such error was that a SQL job in another package had no planner.

**The fix.** `Capture` explains what the innermost reflective call threw, also if the launcher wraps it. The error about the planner names the cure, which is to make the job's own class the entry point. Choosing the planner by a class name among the arguments would be a guess.

**Tests.** `HiddenCausesIT`.
