# Flink's Jackson ignored the trial's locale

Status: fixed.

Found by a model, testing the workers. A job that cannot read its dates on a German machine passed there, if it read them with the Jackson that Flink brings.

**Cause.** `ObjectMapper` keeps the default locale in a constant. It was initialised once, and such initialisers are told `Locale.US`.

**Fix.** [Flink's libraries are reset](flinks-guava-keeps-old-enum.md), and their initialisers see the trial's machine.

**Test.** `HostClassesTest`.
