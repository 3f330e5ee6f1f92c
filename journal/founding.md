# Founding is a step that is taken once

**Problem.** A cluster grew from two to five. Its two founders were built anew, with empty disks and their first files, while the others were silent. They began an empty cluster, and
[gave seeds second verdicts](bugs/founders-with-old-settings-start-empty.md). Landmarks could not help, since the first files have none. No rule of the nodes can: the founders are, byte for byte, as at their first start.

**Decision.** Blank logs give a node no floor until an operator tells that very process to found. `cluster init` leaves a note in the folder of secrets. `cluster found` tells the founders only while the note exists, and deletes it once one leads.

| Option | Why not, or why |
|---|---|
| Tell one node, which tells the others in its probes | A founder that was told, and then slept through the cluster's growth, would vouch for two wiped ones. So each process is told itself, and keeps it only in memory |
| A flag of `coordinator`, or a key in its file | It is in the first image too, so a rebuilt machine has it |
| `found` writes "founded" into `admin.yaml` | My first plan. The files of 0.8.0, and every token that is made later, lack the mark, so each could found again. `admin.yaml` is also copied to operators before the step |
| **`init` writes a note, and `found` deletes it** | Chosen. What lacks the note is safe, so a running cluster needs nothing. No file changes its format |
| Delete the note before telling the nodes | A command that is cut short would leave a cluster that can never begin. Deleting it afterwards leaves a note beside a founded cluster for a moment, and the next repeat removes it |

A restore needs no such step: a restored log is not blank, and putting it there was the operator's word.

**Wrong guesses.** I took a group of one to go through the same gate. Its test led at once, because Ratis elects a lone node and logs that, so the log was never blank. Such a node now notes on its disk that it began empty.
I also expected the step to cost nothing. A starting node keeps its API closed for three idle seconds unless it knows a leader, which would have been added to each `cluster up`. The node now also opens once it has found all the logs blank.

**What is left.** Old disks with old files are still a matter for landmarks. A copy of the secrets that was made before the step still has the note, and the manual says so.

**Tests.** The seeded model of the gate has the step, and a weakened rule without it. Without landmarks, 500 histories of two founders elect a blank log under the weakened rule, and never under the real one.
The reproducer's rig was ported by one call of `cluster found` after the first start, and another after the wipe, which must do nothing.
