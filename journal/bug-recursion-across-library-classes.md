# A recursion across a library's classes can pass warm and overflow cold

Status: open.

Found by a model, [counting libraries' recursions](bug-library-recursion-is-not-counted.md). A cycle through several classes is not counted if none of its methods has a codec's name.
Nor is one wholly in the JDK, such as the hash of deeply nested lists. Finding them takes a call graph of the whole jar, which a worker has not fetched.

**Test.** `WarmJvmTest`, expected to fail.
