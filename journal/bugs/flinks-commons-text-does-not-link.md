# Flink 1.20's Commons Text did not link

Status: fixed.

Found by a model, testing the fixes to trials. A right job that called `StringEscapeUtils` was inconclusive, with a `NoSuchMethodError`.

**Cause.** The harness has Commons Text 1.15.0, which won Maven's choice over Flink's 1.10.0. It needs a newer Commons Lang than Flink 1.20 has.

**Fix.** Both hosts name Flink's version. That of 2.3 had the wrong one too, which linked, and so offered methods that a cluster lacks. The other Commons jars match Flink's POMs.

**Cost.** None.

**Test.** `FlinksLibrariesIT`.
