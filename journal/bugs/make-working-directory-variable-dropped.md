# make-working-directory-variable-dropped: `PWD=/proc/self/cwd` is dropped
Ids: make-working-directory-variable-dropped. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** In a recursive Make, the object had the checkout's path.

**Cause.** The client resolved that link as its own directory.

**Fix.** It is resolved as the command's directory.

**Test.** `TestVariablesThatChangeOutputsAreNotDropped` (internal/build/commandclassifier).
