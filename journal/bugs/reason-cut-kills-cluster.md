# One character in a reason stopped every coordinator

Status: fixed in 0.6.0.

Found by a model, testing the core.

**How it showed.** A trial was inconclusive, and the 60th `char` of its reason was the first half of 𠮷. Each leader in turn exited, and restarts did not help.

**Cause.** A run groups its reasons by their first 60 `char`s, as keys of a JSON object. Jackson writes half a surrogate pair in a key, and refuses to read
it back. The parse error was an `UncheckedIOException`, which the API took for a failed disk.

**Fix.** `Json.read` reads whatever the mapper writes, so rows that 0.5.0 has poisoned open. A parse error is its own exception, and gives a 500. Names and
specs with half a pair are refused, since two such texts have one UTF-8 form, and so one key or digest. Other cuts of text keep pairs whole.
The key itself is cut as before: nobody sees it, and replicas of two releases must group alike.

**Test.** `AnyTextTest`: the find's reason, and seeded runs and verdicts of arbitrary Unicode. `ReleasedDataTest` opens a folder that stopped
the real 0.5.0.

**Wrong guess.** I thought that parsing a `String` in place of bytes was enough. That parser refuses the escape too, and the test failed until surrogates
were unescaped first.

**Cost.** Each stored row is decoded to a string before it is parsed; not measured. A member that still runs 0.5.0 can still be stopped this way.
