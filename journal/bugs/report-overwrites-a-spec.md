# A report overwrote a spec, whose job then never ran

Status: fixed.

Found by a model, testing the clients. `run --junit *.yaml` wrote XML over the first spec, ran the others, and exited with 0.

**Cause.** The word after the flag was taken for the report, whatever it named.

**Fix.** A report whose name ends like a spec, a case, a script or a jar is refused before it is touched. Refusing every existing file that is no report was dropped, since CI may put a placeholder there.

**Cost.** A report cannot have such a name.

**Test.** `UnparsedCommandTest`.
