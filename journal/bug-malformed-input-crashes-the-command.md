# A bad escape or tag in a spec crashes the command

Status: open.

**Found by** a model, testing large and odd input.

**Kind:** crash, and hang. Promises a mistake in the input stops with its file and line, and exit 3.

**Expected:** each file is refused with exit 3 within 20 s.

**Happens:** a bad escape or tag in a spec gives "Tidemark itself failed" and exit 2. A spec under the limit of 16 MiB with one very long value takes time that grows with
the square of its length.

**Cause:** YamlReader.read catches only YAMLException, and lifts SnakeYAML's limit on size, whose StreamReader copies a token for each 1,024 characters.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run stress/malformed-input-crashes-the-command` shows it on the packaged product.
