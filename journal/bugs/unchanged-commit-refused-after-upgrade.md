# After an upgrade, an unchanged commit was refused for having "another spec"

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. It struck all 8 example specs of 0.4.0, and 9 of the 13 of 0.5.0.

**Cause.** A label is bound to the spec as the command writes it, with its defaults, and 0.6.0 has other defaults.

**Fix.** The refusal is right, since the old verdicts are not those of the new spec. It now names the older harness, and both cures: that release's command, or a new label. The changelog has the step.

**Test.** `JarIntakeTest.aSpecThatAnotherReleaseWroteOtherwiseIsNotBlamed`.
