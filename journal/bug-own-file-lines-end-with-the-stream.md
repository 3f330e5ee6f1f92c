# Rows that a sink glues together in its own file pass

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass, and false fail. A sink of the job's own appends each checkpoint's rows to its file. joined: it appends String.join("\n", rows), with no last line
break. On a real disk each batch's last row is glued to the next one's first.

**Expected:** FAIL.

**Happens:** PASS in every trial. break-first: it writes "\n" + row and flushes. On a real disk the file is sound.

**Expected:** PASS.

**Happens:** every trial fails with lost.

**Cause:** SinkDisk holds lines, and the unfinished one belongs to the LineStream and not to the file. LineStream.close ends it, as if a line break had been written, and
flush leaves it unseen.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/own-file-lines-end-with-the-stream` shows it on the packaged product.
