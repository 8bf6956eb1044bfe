# make-module-mapper-variable-dropped: `CXX_MODULE_MAPPER` is dropped
Ids: make-module-mapper-variable-dropped. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** GCC wrote its module to `gcm.cache` instead of the mapped file.

**Cause.** The list of the tools' variables lacked it.

**Fix.** It keeps a command on the client, and so do GCC's `OFFLOAD_TARGET_*` and `EXPERIMENTAL_SARIF_*`.

**Test.** `TestVariablesThatChangeOutputsAreNotDropped` (internal/build/commandclassifier).
