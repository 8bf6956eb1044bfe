# make-slows-shell-loop: a shell loop is 50 times slower under `allstop make`
Ids: make-slows-shell-loop. Tier 2. Status: fixed

**Found by** a tester of the tracing of Make.

**Symptom.** `while read` over 300,000 lines exceeded a `timeout 10` that it meets in 1 s under Make.

**Cause.** A recipe's shell stopped twice at each system call, without a limit.

**Fix.** After 50,000 calls the shell is no longer followed, and the rest of the build is local, as after any unobserved process.

**Test.** `TestShellWithManySystemCallsIsNotFollowed` (test/makepool).

**Cost.** Such a build loses the pool. A seccomp filter would avoid that, but disables `sudo`.
