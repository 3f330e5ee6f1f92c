# `declare-gone` missed a survivor that started a moment later

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. After a full stop with one machine lost, the command told the first survivor that listened and exited with 0. The second waited for the lost one for ever, so there was no leader.
Letting the command wait for a coordinator had made that the usual order.

**Cause.** A node passed a declaration only to the members that answered at that moment.

**Fix.** The node that the operator told [also tells](declare-gone-running-survivor.md) each member that it newly hears from (`Declarations`). It stops if the member that was to be gone answers.

**What else was weighed.** The command could wait for every other member. With two machines lost, the first declaration would then take its whole patience, during an outage.

**Test.** `OldDiskTest.aMemberThatStartsAfterTheDeclarationIsToldToo`.

**Left.** A declaration still ends with the process that holds it. If the told node restarts first, the operator repeats the command.
