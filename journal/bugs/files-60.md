# files-60: a rule at a path that a shell expands did not cover a copy
Ids: files-60. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [files-59](files-59.md).

**Symptom.** `~/keys/.allstopignore` excludes `key.h`. A local edge or test copies it as `~/keys/key.h`, `$HOME/keys/key.h` or `$KEY_PATH`, or names it in the script of `sh -c` or after `cd` or `-C`. The copy reaches a node. With the literal path as an argument it does not.

**Cause.** The search for rules took `~/keys` for a relative path, and a quoted script for one path.

**Fix.** That search also gets the words of quoted scripts, their expansions with the command's environment, and relative paths below the last `cd` or `-C`. Nothing more is revealed to nodes.

**A regression of the fix,** found in review: it no longer trimmed operators from a word with a space, so `cat <'/my keys/key.h'` led to no rule, and the copy reached a node.
Such a word is now sought trimmed and split too. For 300,000 random scripts the words include all that Ninja's and Make's earlier splitting gave.

**The first fix was incomplete,** as a second model found. Below the home directory, `tar -C ~ -cf copy keys` led to no rule, because only a word with a slash counted as relative to that directory.
Nor did `cd` without an argument or with a flag, `--directory`, `cmake -E chdir`, or a path after a subshell's `cd`. Under Make, no argument was relative to an earlier `-C`.
Each relative word is now sought below each directory that its script or command line has entered before it. The words that enter one are a list, so another program's flag, or `-C/path` as one word, stays unknown.

**What stays unknown** is a path that a command computes, such as the match of a pattern in a directory's name or the output of a program, and one that only a script's file has. The manual states that limit.
Tracing each local command, as [under Make](make-2.md), would find those. It was not tried: the rules must be known before a command starts, because only then does it get the observer that records what it derives.

**Test.** `TestRuleAtAPathThatAShellExpandsExcludesACopy` in `test/exclusion`, and `TestRuleAtAPathThatIsRelativeToAnotherArgumentKeepsTheBuildLocal` in `test/makepool`. Their cases fail without the fix.
