# An immutable object of the JDK in a static field barred a pass

Status: fixed in 0.6.0.

Found by a model, checking [the fix for static parsers](static-jdk-objects.md), which made this bug. A right job with a constant `FileTime` or XML `Duration` was inconclusive: "not thread-safe".

**Cause.** That fix trusts only the JDK's types that are listed, and the list was written from memory.

**Fix.** We searched the JDK's sources for the public classes whose comment calls them immutable or safe for threads, and added those that a constant may hold, with the XML types and the JDK's other kinds of constant.

**What we did not do.** Trusting any class whose fields are final would need no list, but a `StringWriter` is one, and a `FileTime`, which keeps its text, is not.

**Test.** `SharedWritesTest`, with `immutableJdkObjects`. It fails without the fix.
