# More files counted as build stamps than the manual lists

Status: fixed in 0.6.0.

Found by a model, testing the clients. A changed `date` in `rules-version.properties` got the first jar's pass.

**Cause.** The pattern took any name that ended like a stamp file's.

**Fix.** Only the four listed names count, in any folder.

**Test.** `JarIntakeTest`. It fails with the fix taken out.

**Cost and limits.** Saved commits keep their identity: the rule only decides whether a later submit is a rebuild.
