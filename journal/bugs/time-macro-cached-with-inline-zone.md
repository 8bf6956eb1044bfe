# time-macro-cached-with-inline-zone: `TZ=:` in a command lets `__TIME__` come from the cache

Ids: time-macro-cached-with-inline-zone. Tier 1. Status: partly fixed (not if a script sets `TZ` without that text)

**Found by** a tester of 6d2c6a85.

**Symptom** Two clean builds of `TZ=: clang -c a.c`, which uses `__TIME__`, gave one object.

**Cause** glibc looks up no zone file for that value. The search of the inputs for such macros was made only with `TZ` in the environment.

**Fix** It is also made if the command line has `TZ=`, or a text file that a `--remote` program or an action has read.

**Open** A second test found that `: ${TZ:=:}; export TZ` and Perl's `$ENV{TZ}` escape that search. Reading the environment of each `execve` would cover them, and was not tried.

**Test** Two cases in the test of time zones in `test/userfiles/cache_test.go`. `TestScriptThatComputesItsTimeZoneIsNotCached` is an expected failure.

**Cost** The inputs of such a program are searched for one more text.
