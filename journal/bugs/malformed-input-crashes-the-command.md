# A bad escape or tag in a spec crashed the command

Status: fixed.

Found by a model, testing large and odd input. `"\UFFFFFFFF"` and `!<%20>` gave "Tidemark itself failed". A value of 16 million characters was not refused within 20 s.

**Cause.** SnakeYAML throws a plain `IllegalArgumentException` for some mistakes. It also copies a token once for each 1,024 characters of it.

**Fix.** `YamlReader` runs the library's parser over a reader that it keeps, so such a mistake gets that reader's line. A line holds at most a million characters.

**Cost.** Each text is parsed twice, where only those with a `!` were.

**Test.** `YamlReaderTest` also joins pieces of YAML's syntax into 30,000 seeded texts, each of which must be read or refused as bad input.
