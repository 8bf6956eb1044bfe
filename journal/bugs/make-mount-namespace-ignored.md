# make-mount-namespace-ignored: a compiler in another mount namespace gets the client's files
Ids: make-mount-namespace-ignored. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Under `unshare --mount`, the program was built from the wrong header.

**Cause.** The launcher's socket checked only the ids of its peer.

**Fix.** The tracer that replaced the launcher compared the root and the mount namespace. It now compares all namespaces but that of cgroups, the groups, capabilities and seccomp filters, and the limits on the stack, descriptors and processes, with those of Make.

**Test.** `TestGeneratedRecipesEqualThoseOfMake` (test/makepool).
