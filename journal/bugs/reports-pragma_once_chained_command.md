# reports/pragma_once_chained_command: a false hit for equal `#pragma once` headers in a chained command

Ids: reports/pragma_once_chained_command. Tier 1. Status: fixed

**Found by** an independent model that tried bug reports of other build systems.

**Symptom** `gcc -c ... && objcopy ...` with two equal headers got a hit after one header's time had changed, and Clang missed a hard link.

**Cause** The check for equal headers ran only for a command that is a single compilation.

**Fix** It runs for every command on a user's files. Without a known compiler among its programs, only a file with the pragma counts.

**Test** `TestEqualHeadersKeepAChainedCompilationOnTheClient` in `test/userfiles`.

**Cost** Such commands run on the client.
