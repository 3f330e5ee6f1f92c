# Suspects in the gate

Each was tried by a model.

| Suspect | What was run | Result |
|---|---|---|
| A case passes on another harness version with its bug still there | 46 cases, one for each planted bug and engine, shrunk by 0.5.0 and replayed on the same jars | [Two passed](bugs/old-case-passes-with-its-bug.md). Fixed. Cases of 0.4.0 were not tried |
| Under JUnit a job passes that fails under `run` | A pipeline that drops a record unless the default charset is UTF-8, on seeds 6 to 9 | [It passed](bugs/junit-weaker-than-run.md). Fixed |
| A looping job hangs the build | The same pipeline with an endless loop | It had not returned after 90 s. Fixed |
| The warning about shortcuts is left out | The Flink example, on seeds 6 to 9 | It was. Fixed |
| The spec's reader guesses | About 30 variants of each of 13 specs of the examples, as people and editors type and save them, compared by their stored form | None was misread, and none crashed. Each of those refused has its line and cause |
| The commands in `deploy/ci` give a wrong exit code | `CiExamplesIT`: a first try, a retry with other stamps, one revision on two branches, and a superseded commit, each for both services | [Two branches with one slug](bugs/gitlab-slug-cancels-other-branch.md) collided. Fixed |
| A page disagrees with its run | Pictures of the pages of `PagesAgreeTest`, and of the error page | None does. A list's "took" counts from acceptance, so it is the run's time less its upload |

The cluster knows the order of submits, and not that of commits. So a retry of an old commit supersedes a newer one that is still running, which then exits with 2.
