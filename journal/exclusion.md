# Exclusion: two rules in place of searches and scanners

## The problem

At 814fc310, 19 open bugs concerned `.allstopignore`. They came from two guesses.

- **Where a file came from** was guessed from its content: line markers, and strings in precompiled headers. `cp`, `base64` and `cc -E -P` leave no such trace, a relative marker has no known directory, and binary fields look like paths.
- **Which links a rule matches** was searched through excluded trees too. Each limit of that search kept a whole project off the pool, and each shortcut leaked.

## The rules

1. A rule excludes what it matches below its directory, by a file's real path or a path through links. A rule in the project, or in or above a directory that the project links to or names, also excludes the target of a link that it matches. As in Git, rules and links inside an excluded directory do not count.
2. What a local command writes after it has read an excluded file is excluded too, in later builds as well, until `!path` releases it. In a project with rules, an output that Allstop did not see being built is withheld, unless its depfile shows that it read nothing excluded.

The last sentence of the first rule withdraws the fixes of files-42, files-45 and files-53, and their tests: with `/local/` excluded, a further rule for a link in `local` no longer excludes its target.

## The mechanism (`internal/client/exclusion`)

**Links.** Nodes resolve links themselves, so the client never sees the path that a command spelled. It rewrites the rules for a link to match below its target, before it reveals the link.
Before each command it walks the project, and the linked or named directories to which rules apply, without entering excluded ones. The rest of each rule's tree is walked once, without mounts.

**Reads.** Each excluded or tainted inode has an inotify watch for open, read and rename. The kernel queues the event before `open` returns, and the client empties the queue between the `lstat` of a file and its verdict.
It then sends only bytes that it read from a descriptor with that same stamp. A lost event counts as a read. So does a missing watch: a new excluded file, a mount or an unlistable directory in an excluded tree, or more than 100,000 excluded paths.

**Writes.** A read opens a period, from the start of the running commands until none runs. A command that leaves a process runs until the end of the build. Each file whose change time is in a period is tainted; no program can set that time.
At the end of a period, one walk records and watches those files. A hard link or a renamed directory needs no event, since the verdict also goes by the inode.

**The record,** `.allstop/exclusions`, is append-only text; `record.go` has the format. An entry is synced before local commands start, and another follows their end.
Without the second, the period lasts until the next invocation, because a process may outlive a killed client. A damaged record withholds all files. Builds and suites without a pool keep the record too.

## Options and wrong guesses

| Option | Result |
|---|---|
| Taint only the commands that run at the moment of the read | The first version. It leaked: a command that starts later can read the reader's output before that has a watch (`TestCopyPassesBetweenRunningCommands`). |
| Keep known readers from running beside other local commands | Not built. It should save most of Mbed TLS's 480 files below, but two edges that wait for each other would hang. |
| Clear a local compilation by its depfile | Not built: a depfile omits `.incbin`. |
| Count only `IN_ACCESS`, so that `generator > output` clears a tainted output | Not built: `mmap` reads without that event, and `>>` looks like `>`. Such an output stays tainted until it is deleted. |
| Watch the unobserved outputs of the manifest's generator | Not built. CMake compares them in each regeneration, which would taint every header that it configures. They are withheld, but a read of them taints nothing. |
| Walk the project before and after each local command, also without rules | `TestManyEdgesWithLongNames`, with 110,000 local edges, timed out on a loaded host. Without rules there is now no such walk, and the first rule that is found taints all changes since the first local command. 2,500 such edges took 5.7 s with the walks, 3.6 s without, and 3.3 s at 814fc310, once each. |
| Let `!*.h` release files | Rejected: a list such as `*`, `!*/`, `!*.h` would switch the second rule off. |
| The change deletes more source than it adds | Wrong. It deleted about 1,250 lines and added about 1,620. The first rule became shorter, but the second takes about 800 lines where the scanners took 250. |

## How far taint spreads

Full builds on three local nodes, once each. The ordinary rules are `.env`, `*.pem`, `*.key`, `/debian/`, `/doc/` and `/docs/`. The second row of each project also excludes one source of its main library.
Those builds had a warm cache, which makes local commands overlap more.

| Project | Excluded | Edges | Tainted files | Edges on the client because of taint |
|---|---|---|---|---|
| libarchive 3.6.2, without tests | 271 files | 268 | 0 | 0 |
| | and `archive_cryptor.c` | | 8 | 4 |
| GLib 2.74.6, without tests | 238 files | 582 | 0 | 0 |
| | and `gchecksum.c` | | 63 | 39 |
| Mbed TLS 2.28.3 | 233 files | 566 | 0 | 0 |
| | and `aria.c` | | 480 | 268 |

Whatever links the excluded source is rightly tainted. Mbed TLS also shows the cost of not knowing the reader: its 103 generators of tests ran beside that compilation, so their outputs, and the compilations of those, stayed on the client.

With 4,000 links in an excluded `node_modules` and 121 rules, 32 trivial edges took 1.6, 1.8 and 3.2 s, against 2.7, 2.8 and 3.7 s at 814fc310.
Without a pool or rules, rebuilding one object of GLib took 0.28, 0.47 and 0.30 s, against 0.50, 0.23 and 0.20 s; such a build now walks the project for rules. Both series alternated, on a host with a load of about 60.

## Breaking the rules on purpose

`test/exclusion` derives files from excluded ones with the pool, without it, with Ninja and under a kill. It then asks nodes to read each, searches the members' disks, and requires an unrelated compilation to run on a node.

| Change | Failing seeds of 6 |
|---|---|
| The target of an excluded link is not excluded | 6 |
| Rules are not rewritten for the target of a link | 4 |
| Events are ignored | 6 |
| Tainted files get no watch | 6 |
| The entry of a killed client is ignored | 6 |
| Unobserved outputs are sent | 5 |
| Every command counts as a reader | 6, at the unrelated compilation |

## The rows

| Rows | End | Test |
|---|---|---|
| clients-54 | Fixed | `TestCopyOfAnExcludedFileWithoutLineMarkersStaysOnTheClient`, `TestNothingOfAnExcludedFileReachesThePool` |
| files-36 | Fixed | `TestCopyIsTaintedAcrossInvocations` |
| files-43, -51, -55 | Fixed | `TestPrecompiledHeaderIsJudgedByWhatItsCompilerHasRead` |
| files-34 | Fixed | `TestUnlistableDirectoryDoesNotWithholdAProjectWithoutRules` |
| files-35, -54 | Fixed | `TestLargeExcludedTreeDoesNotWithholdTheProject` |
| files-37 | Fixed | `TestExcludedLinkFromAnUnusedCheckoutDoesNotExcludeTheProject` |
| files-38 | Fixed | `TestStalledMountInAnExcludedTreeWithRulesDoesNotBlockTheScan` |
| files-40 | [Reopened](bugs/files-40.md) | None |
| files-48 | Fixed | `TestStalledMountBehindAnExcludedDirectoryDoesNotBlockTheScan` |
| files-49 | [Reopened](bugs/files-49.md) | None |
| files-50 | Fixed | `TestScanCostOfAnExcludedDirectoryIsIndependentOfTheRuleCount` |
| files-52 | Fixed | `TestUnlistableDirectoryBehindAnExcludedDirectoryDoesNotWithholdTheProject` |
| files-31 | Unchanged: the first rule requires it, since the project links to the directory of that rule | `TestRuleOfALinkedRepositoryExcludesTheTargetOfItsLink` |
| files-23, -25, -32 | Impossible | Below |

In each pair of runs, a command on a node asks for `key.h`, which run A should withhold and run B must send. The only safe side is to send nothing in any project.

- **files-23.** A has `/x/.allstopignore` with `link.h`, and `/x/link.h` leads to the project's `key.h`. B has no `/x`. Nothing that the client knows names `/x` before that command.
  If the command itself is the first to name a directory above the rule, the rule now applies (`TestNestedRuleOfAnUnsearchedDirectoryAppliesToALinkTargetOutsideIt`).
- **files-25.** In A, `/x/.allstopignore` excludes `/x/key.h`, and is removed after the start of the build. In B it never existed. A generated response file is the first to name `/x`, and by then both disks are equal.
- **files-32.** The project excludes its link to `/x`, below which a directory cannot be listed. In A that directory has a rule and a link to `key.h`, and in B it is empty. The first rule also settles the cases in which it could be listed.

Nested rules below directories without rules were first sought in only 50,000 entries. That bounded a cost, and was removed.

## What the second rule did not see

[Unobserved copies](unobserved-copies.md) closes the first three, but for the daemon.

- An undeclared output of a command that Ninja ran. It looks like a file that the user or the configuration wrote.
- A copy outside the project and the paths that commands name, which a later command reads without a declared input from the first; likewise content that a daemon of an earlier build keeps.
- The record of another build directory, or what a concurrent invocation adds to this one.
- Excluded text in a command line, which the pool gets with the edge.

## Details beyond the manual

**The rules in full.** A rule of an [`.allstopignore`](../docs/workspace.md#allstopignore) excludes what it matches below its directory, also through links, in the build directory and for debuggers. A removed rule applies until the build ends.
If it is in the project, or in or above a directory that the project links to or names, it also excludes the target of a link that it matches. As in Git, rules and links in an excluded directory do not count. An unlistable directory is excluded.

What a local command writes after reading an excluded file is excluded too, wherever it is and in every build directory, until you delete it or `!path`, without a wildcard, releases it.
That covers all changes, also yours, until no local command runs; after a kill of the client, until the next build. From then on local commands are observed, which disables `sudo` in them; tests and console edges are not, and count as readers.
In a project with rules, a command that Allstop did not see counts as a reader too, unless its depfile shows otherwise. Ninja's log dates its runs, and the inputs of `build.ninja` are the depfile of the configuration.

Allstop cannot know a rule or link in a directory that nothing has led to yet. Nor can it tell your own files from a copy that was made outside Allstop and that neither a line of Ninja's log nor those inputs account for, as by `cp` or by CMake's `file(READ)`.

**Withheld output.** The output of a command on your machine may quote such a file. It stays there if the project, or a path that a command or this output names, has an `.allstopignore`, or if it contains a private key. The pool gets a notice instead. Under the same condition, debuggers see `(withheld)` for each argument of its processes that is not in its command line.
For a warning or a failure, the notice names the file on your machine that has the text, so you can read it after `--detach` too. That file is below `~/.cache/allstop/withheld`, or `.allstop/withheld` in the build directory if the former cannot be written. It has its own `.allstopignore`, and a later build may remove it after 7 days.
