# unobserved-copies-and-links: copies and links that Allstop has not seen reach the pool

Ids: unobserved-copies-and-links, J10, J12. Tier 1. Status: fixed for a link or rule that is created in an excluded directory during the build; otherwise open

**Found by** the project's own journal ([exclusion by real path](../exclusion-by-real-path.md#what-remains)).

**Symptom** A node gets (1) a copy of an excluded file that `cp`, plain `make` or a failed command of plain Ninja has put outside a separate build directory, (2) the target of an excluded link in a directory that nothing has named, (3) that of one in a mount below an excluded directory, (4) that of one that is created in an excluded directory during the build, and (5) whatever a client of `allstop reapi` sends.

What a daemon of an earlier build writes between commands is a form of (1). So is excluded text that a generator has put into a command line.

**Cause** (1) The disk equals that on which the user has written the file. (2) Nothing leads to the rule. (3) The walk skips these mounts, because one that does not respond [would block every build](files-38.md). (4) Excluded directories were walked only after a new rule or alias. (5) The protocol carries content and relative names, and no path of the machine.

**Fix** (4) Excluded directories have watches, and a new link, directory or rule in one repeats their walk before the next command. For (1), (2) and (5), withholding what has not been cleared means sending no source at all. For (3) it means that for every project with such a mount.

**Test** `TestLinkOrRuleThatIsCreatedInAnExcludedDirectoryExcludesItsTarget`. `TestUnobservedCopyOrLinkTargetStaysOnTheClient` has expected failures for (1) to (3). None can exist for (5): the request of an excluded file equals that of any other file with its content and name, which must be served.

**Cost** See [copy-of-temporary-excluded-file](copy-of-temporary-excluded-file.md).
