# Reflection's errors changed their words as a runner warmed up

Status: fixed.

Found by a model, testing the workers. A job whose rows hold the message of a failed `Method.invoke` passed, but its later seeds did not replay.

**Cause.** Java 17 replaces a method's native accessor with a generated one after 15 calls in the JVM's life, and the two word their errors differently.

**Fix.** Runners use the generated one from the first call. Always using the native one would have slowed every reflective call.

**Cost.** A cold runner generates a class for each method that it calls so.

**Test.** `WarmJvmTest`.
