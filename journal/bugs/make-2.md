# make-2: a copy of an excluded file reaches a node if only another makefile names its directory
Ids: make-2. Tier 1. Status: fixed

**Found by** an independent model that reviewed the limit in the manual of `allstop make`.

**Symptom.** `../keys/.allstopignore` excludes `secret.key`. An included or recursive makefile names `../keys/secret.key`, and copies it to `generated.c`. That was compiled on a node. With the same line in the top makefile, the build stayed local.

**Cause.** The client sought rules only in the project, and at the words of the top makefile and of Make's arguments.

**Fix.** The watcher of local commands traces Make's tree, and the search of words is deleted. Before a process continues, the client seeks rules at:

- each path that a Make opens or examines, which are its makefiles, prerequisites and `$(file)`;
- each file that a shell with `-c`, or its subshell, opens, if its script can read one;
- the words of each program's arguments, and of the variables that differ from Make's, relative to its real working directory.

Those are what a manifest gives under Ninja. After the first rule, or the first process that cannot be traced, all calls run on the client.
A link to each rule is synced into `.allstop/rules` before the recipe runs, so builds in, above and below that directory stay local, also after a kill of the client.

| Option | Why not |
|---|---|
| Follow `include` in the text | It misses recursive and computed names. |
| The seccomp observer of all reads | It needs `no_new_privs`, which disables `sudo`. |
| Only the stops at `execve` | The first design. A copy that plain Make has made is up to date, so no recipe names its source; only Make's `stat` does. |
| Only the words of a recipe's text | An independent model showed that `cat <~/keys/secret.key` and `<$KEY` then leak, since the shell expands them without an execution. |
| Every word of a script that names a directory | `config.status` has `../../..` as text for `sed`, so xz stayed local because of a rule in an unrelated project. Such a word now counts only as a whole argument. |
| The opens of script files too | Not built: libtool's system calls would each stop twice. |
| Only the record of tainted files | It is read in one directory, and a killed client had not written it yet. |
| Links to the rules' directories | `zip -r` of the project would follow them to the excluded files. |

**What cannot be known** is as [under Ninja](../exclusion.md): a path that only the inside of a program names, and a copy made outside a build. Make does not expand the recipe of a target that is up to date, so the latter includes Make's own copy of a file that is no prerequisite.

**Tests.** `test/makepool/exclusion_test.go`.
