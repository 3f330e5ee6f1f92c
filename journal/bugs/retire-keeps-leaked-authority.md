# `retire` keeps the leaked authority

Status: fixed.

**Found by** a model, testing the operator's tools. With an `authority.yaml` from before the rotation, the command retired the new authority and exited with 0.

**Cause.** `CredentialRules.trustOnly` kept whichever authority it was given.

**Fix.** It refuses unless that is the last one that the log got. After a `rotate` that was killed before it wrote its keys, one must rotate again, as the refusal says.

**Cost.** None.

**Test.** `AccessTest.anOutdatedCopyOfTheKeysRetiresNothing`.
