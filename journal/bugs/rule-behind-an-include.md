# An object with an excluded header reaches the pool if only an #include leads to the rule

Ids: rule-behind-an-include. Tier 1. Status: fixed for Ninja edges with a depfile; open without one, and under Make

**Found by** a tester, in plain use.

**Symptom** `sdk/.allstopignore` excludes `key.h`, and `app/key.c` includes `../sdk/key.h`. If the client compiles that source, as a small rebuild or for `-march=native`, the link sends the object to the pool.

**Cause** Rules outside the project were read only for the paths in command lines and for a node's lookups. A local compilation has neither.

**Fix** The client also reads the rules above each external path of a depfile: those of earlier builds at the start of a plan, and those of a job before its dependents start. The existing audit of unobserved runs then withholds the object.

**What is left** Without a depfile, and under Make, whose depfiles Allstop does not know, only a trace of each local compiler would show the header. That would slow every project, also one without a rule, and was not built.

**Test** `TestRuleThatOnlyADepfileRevealsExcludesTheObject`. Four of its cases fail without the fix, and the one without a depfile is expected to fail.

**Cost** One lookup for each external header in an invocation that has work to do. It was not measured.
