# generator-depfile-is-ignored: the depfile of the manifest's generator is ignored
Ids: generator-depfile-is-ignored. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A node received `config.h`, a copy of an excluded file that this depfile listed.

**Cause.** Only the generator's declared inputs were read.

**Fix.** Its depfile counts too, and so does CMake's list of inputs for Make.

**Test.** `TestConfigurationIsJudgedByTheDepfileOfItsGenerator` (internal/client/exclusion).
