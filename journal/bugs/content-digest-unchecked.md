# A jar's content digest was taken on trust

Status: fixed in 0.6.0.

Found by a model, following up a suspect.

**How it showed.** An API client sent a wrong job's chunks with a passed jar's `contentSha256`, and got that jar's PASS. The reverse bound a label to the
wrong bytes.

**Cause.** Commits were named and compared by the claimed digest.

**Fix.** The leader unpacks the chunks while the followers copy them, and uses the digest that it computes. A label's jars are compared by their chunks,
and then entry by entry, so a false digest that an earlier release saved proves nothing either.

**Test.** `JarIntakeTest.aJarThatClaimsAnotherJarsDigestGoesByItsOwn`.

**What failed.** My first fix answered 400. That broke every hand-written client that I had, since the manual never said how to compute the digest.
Ignoring the claim is as safe.

**Cost.** The leader inflates each new jar once, on one thread; not measured. A hand-written client's default labels change once.
