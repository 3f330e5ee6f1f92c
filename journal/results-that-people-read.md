# Results that people read

## The problem

A model used 0.8.0 for a week, as a team would. In the README's command the verdict stood on line 76 of 94. Every pass listed three to six things as not checked, always the same, so it stopped reading them.
It then missed the one that was new: a commit had changed its contract, and no row across the upgrade was judged. On the dashboard a run was a bare hash, and a broken branch stood for its whole pipeline.

## The text

| Option | Why not, or why |
|---|---|
| Keep the verdict last, where a log's end shows it | It is right for a long report, and `--verbose` keeps it. A result of 10 to 20 lines fits one screen, so the verdict can lead |
| Hide the gaps that most passes have | That needs a list of routine reasons, and a pass must show all that it took on trust |
| **Names only, and apart from them what is new since the last green commit** | Nothing is hidden, and a change stands out. A gap that bars the pass keeps its reason, which has the cure |

"New" compares with the last passing commit of the same size. Smaller trials meet fewer cases, which would be news at every change of size. A local run has no past, and shows none.

## Whose commit it is

I first meant to keep the branch in the run's plan. But a commit that is merged by fast-forward is submitted again under the same label, and gets the run that it had on its branch. The main branch would then never show it.
So the branch, author and link are the value of the run's row in its pipeline's index, which was empty before, and a submit from the main branch replaces them. That row already expires with the run.

The client says whether a branch is the main one, from CI's own default branch. The coordinator does not go by names. A pull request is never on it, since a fork's branch may be called `main` too.

A search and `/usage` read runs' rows one by one, with no index: at most 10,000 for a page of a search, and 50,000 for usage. Neither was timed at that size.
