# A glob tested the stale build of a module

Status: fixed in 0.6.0.

Found by a model, testing [the fix for two builds of the job](glob-tests-stale-jar.md). With `prices-1.0.jar` beside a wrong `prices-1.1.jar`, `lib/*.jar` passed.

**Cause.** Only the matches that held the entry point were compared.

**Fix.** Two matches are also refused if they share a file that differs, and either their names differ only from the version on, or the file is under the entry point's first two packages.
Other overlaps stay, since libraries such as logging bridges have them on purpose.

**Test.** `PlainMeaningTest`. It fails with the fix taken out.

**Cost and limits.** Two versions of a third party's library in one glob are refused too.

## A renamed module, in 0.8.0

A model, testing the gate, showed what that left: `fees-1.0.jar` beside `pricing-1.1.jar`, with classes outside the entry point's packages. The rule took any overlap that it did not recognise for a library's.

Now any class that differs between two matches is refused, unless it is in a short list of published libraries' packages. Refusing those too would stop every `lib/*.jar` that has a logging bridge.

**Cost.** Other libraries that overlap must be named in `jars` one by one, or by globs of their own. `PlainMeaningTest` has the case.
