# A command that could not be parsed left green reports

Status: fixed.

Found by a model, testing the gate. With `--trials ""`, the last commit's three reports stayed in a kept workspace.

**Cause.** They were blanked only once the command ran.

**Fix.** The handler of a wrong command line looks for the three flags in its words. It replaces a file only if that holds a report of ours: with `--junit $UNSET tidemark.yaml`, the word after the flag is the spec. It costs nothing.

**Test.** `UnparsedCommandTest`.
