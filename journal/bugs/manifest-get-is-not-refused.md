# A job that reads a manifest's stamp as of a map passes

Status: open.

Found by a model, testing the identity of builds. A job chose its behaviour by `getMainAttributes().get(new Attributes.Name("Branch"))`. It failed with its real manifest, and passed with the stamps taken out.

**Cause.** Trials see a manifest without its stamps, and `ManifestLines` refuses a job that asks for one. It stands only for `Attributes.getValue`. So `get`, `containsKey`, a walk over the entries and a search of the file's text all find nothing. The result then only lists the stamps as not checked.

**Why it is open.** One more method would leave the other ways. The whole kind needs either a refusal of every job that opens its manifest, which stops those that only log their version, or a second execution with other stamps.

**Test.** `OwnManifestTest.aJobThatAsksForAHiddenLineAsOfAMapIsNotRefused`.
