# vector-variable-has-wrong-upper-half: a vector in a register has a wrong upper half

Ids: vector-variable-has-wrong-upper-half. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A `__m256d` showed as `{1, 2, -nan, 7.7e-304}`.

**Cause.** The core file lacked `NT_X86_XSTATE`, so GDB read on into the next register.

**Fix.** The core file has it. That costs one more `ptrace` call for each thread of a capture.
On an AMD EPYC with AVX-512 the upper half was then `<unavailable>`: its set has 2,432 bytes, and GDB 13 expects Intel's 2,688. The core file now has Intel's offsets.

**Test.** `TestVectorRegisterHasItsUpperHalf` in test/native, and `TestExtendedRegistersGetTheOffsetsOfIntel`.
