# Half a surrogate pair in a coverage name broke a run's status

Status: fixed in 0.6.0.

Found by a model, with a report that it made by hand. `tidemark status` exited with 3 from then on.

**Cause and fix.** The same as for [a reason that was cut in a pair](reason-cut-kills-cluster.md): the name became a key that Jackson writes and would not read. Such a report is not refused, as the find expected, but stored and read back whole.

**Test.** `AnyTextTest.verdictsOfArbitraryUnicodeComeBackAsTheyWereSent` has such names, and reads the status through the client. The command itself was not run again.
