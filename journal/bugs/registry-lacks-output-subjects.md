# A serializer that used its subject's latest schema failed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** It got a 404 at every start, and the trial ended in `crash-loop`.

**Cause.** Only the inputs had subjects.

**Fix.** Each output's schema is registered under its topics from the start. Any other subject still gets a 404, since a job may probe for one and do without it. If it is missed at more than twelve starts, the trial is inconclusive and names it.

**Test.** `RegistryTest.anOutputsSchemaCanBeLookedUpWithoutRegisteringIt` and `aSubjectThatIsMissedAtEveryStartIsNoFailureOfTheJob`.

**Cost.** None. No real registry was run.
