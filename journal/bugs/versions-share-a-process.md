# The main methods of two versions shared one process

Status: fixed in 0.6.0.

Suspected by a model, reading the code, and shown by another. A job that numbers its uids with a static counter failed its upgrade, since the second `main` counted on. A release that had lost a `System.setProperty` on which its uid rests passed, since the older `main` had set it.

**Cause.** A trial runs every version's `main` at its start, one after another.

**Fix.** The simulated process starts anew between them, as at a restart.

**Test.** `VersionsApartIT`, whose two tests of `main` fail without the fix.

**Cost.** Class initialisers run once more for each further version.
