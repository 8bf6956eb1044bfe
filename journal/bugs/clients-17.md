# clients-17: a project below /usr was not searched for variables

Ids: clients-17. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test in `/usr/src/app` that names a variable of the user passed on a node without it.

**Cause** The search left out the system's directories, also within the project.

**Fix** The roots of the project take precedence.

**Test** `TestProjectInASystemDirectoryIsSearchedLikeAnyOther` in `internal/build/remotesuite`.

**Cost** As for review-1.
