# Copies of excluded files that no watch has seen

## The problem

[The second rule of exclusion](exclusion.md) says that whatever derives from an excluded file is excluded too, and that an output which Allstop did not see being built is withheld unless a depfile clears it.
Its first implementation knew only declared outputs, one build directory, and the paths that a walk of the project finds. Three kinds of copies reached nodes.

## The mechanism

All three reuse periods: a file is tainted if its change time is in one.

| Row | Copy | End | Test |
|---|---|---|---|
| files-56 | By a command of Ninja | Each new line of the log that no depfile clears gets a period, from its duration and the times of its output. | `TestNinjaTaintsOnlyWhatChangesDuringItsRuns`, `TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient` |
| files-56 | By the configuration | The manifest's inputs are its depfile. If one is withheld, so is all that has changed since Allstop's last build, or since the build directory was created. | `TestConfigurationIsJudgedByTheInputsOfTheManifest` |
| files-57 | In another build directory | Each `.allstopignore` has a record in the user's state directory, which all invocations append to and poll. A file that has changed during another one's running command is withheld until that ends. | `TestCopyOfAnotherBuildDirectoryIsWithheld` |
| files-58 | Through a path outside the project | Once a period exists, local commands run under the nodes' filter, and each file that they read is judged. A test or console edge cannot, and counts as a reader. | `TestUndeclaredCopyOfAnExcludedFileStaysOnTheClient`, `TestCommandWithoutAnObserverCountsAsAReaderAfterAPeriod` |

The same depfile clears an ordinary `build.ninja`, which debuggers had shown as blank lines in every project with a rule.

## Options

The alternatives were rejected by reasoning, without a trial.

| Option | Why not |
|---|---|
| Withhold every unobserved file of the build directory | `config.h` would keep all compilations of every project with a rule on the client. |
| One period from Allstop's last build to the end of Ninja's | It taints each source that the user has edited before running Ninja. It remains the fallback for a run that the log does not date, as Ninja 1.11 does not for an edge without an output file. |
| After a period, count every script as a reader | No generated source would use the pool again. |
| Observe the writes of all scripts in a project with rules | The filter needs `no_new_privs`, which breaks `sudo`. Most projects never have a period. |
| List the build directories for each user, and read their records | Removing a build directory would release its copies in the sources. |

## Costs

A period of Ninja can begin before its run by the run's duration and 20 ms. A fixture that touched its sources just before Ninja had one of them withheld, and now releases it.
A rule `/doc/` beside `add_subdirectory(doc)` withholds `config.h` until `!path` releases it.

## What is impossible

- **A copy without a record.** In run A the user has written `copy.h`. In run B it is the work of `cp`, of CMake's `file(READ)`, or of a command of Ninja that failed or whose line a compaction has dropped or moved. Both disks are equal, and the safe side is to send no source.
- **A rule that nothing leads to** (files-23, -25, -32). The pairs of runs are in [the first entry](exclusion.md). The search in named directories no longer ends after 50,000 entries.
