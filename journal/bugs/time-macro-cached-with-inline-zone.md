# time-macro-cached-with-inline-zone: `TZ=:` in a command lets `__TIME__` come from the cache

Ids: time-macro-cached-with-inline-zone. Tier 1. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom** Two clean builds of `TZ=: clang -c a.c`, which uses `__TIME__`, gave one object.

**Cause** glibc looks up no zone file for that value. The search of the inputs for such macros was made only with `TZ` in the environment.

**Fix** The agent reads `TZ` from the environment of each `execve`. The value `:` makes the command uncacheable. A lookup of the file that another value names counts as one of the time zone, also outside `zoneinfo`. With any value the inputs are searched for the macros, since other C libraries may look up no file.

The first fix searched the command line and scripts for the text `TZ=`. A tester escaped that with `: ${TZ:=:}; export TZ` and Perl's `$ENV{TZ}`. Always searching for the macros was rejected: it misses `date` and `-DNOW=__TIME__`, and Bazel's flags mention them.
A program that sets `TZ` in its own memory and then formats a date is like any that reads the clock, which the cache does not see.

**Test** `TestTimeZoneOfAnyProgramKeepsADateOutOfTheCache` and `TestClockAndFileTimesAreNeverStale` in `test/userfiles`.

**Cost** Two more reads of the process's memory for each `execve`. No edge with `TZ=:` is cached.
