# review-9: ccache was skipped whatever its settings

Ids: review-9. Tier 1. Status: fixed

**Found by** an independent model that reviewed the code.

**Symptom.** With `CCACHE_PATH` and `CCACHE_BASEDIR`, Ninja gave Clang's object with a relative `__FILE__`, and `allstop ninja` GCC's with an absolute one.

**Cause.** `checkProgram` and `findExecutable` removed every compiler cache from a command.

**Fix.** `compiler_caches.go` runs `ccache --show-config` once for each directory, and skips ccache only if every setting that is not a default is on a list of
neutral ones. A command that sets a `CCACHE_` variable is local. `distcc`, `icecc` and `buildcache` can select another compiler, and now need a pattern.

**Test.** `TestCompilerCacheIsSkippedOnlyWithNeutralSettings`, which fails at d0559017.

**Cost.** One short process for each build. A user with `base_dir` compiles locally.
