# A follower redirects a wrong password

Status: fixed.

**Found by** a model, testing the fixes to the cluster. No release had it. A browser with a mistyped token was sent to a leader that it might not reach.

**Cause.** [The barrier for unknown tokens](new-token-refused-by-lagging-node.md) failed before the step that relays.

**Fix.** A follower passes such a `GET` on. Any other request is redirected, since no body is read for an unknown token.

**Test.** `AccessTest.aFollowerAsksTheLeaderAboutATokenForACallerWhoCannot`.
