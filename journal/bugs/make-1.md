# make-1: a Makefile finds no tool beside its compiler
Ids: make-1. Tier 2. Status: fixed

**Found by** an independent model that tested `allstop make`.

**Symptom.** `$(dir $(shell which gcc))ar` does not exist, so the build fails. Giving the Makefile the directory of its toolchain avoids it.

**Cause.** `which` finds Allstop's script, whose directory has only compilers.

**Fix.** The scripts are deleted, and `PATH` is the user's. The tracer [finds each call at its `execve`](../make.md). Links to the other tools would not have served `../lib`.

**Test.** `TestRecipesSeeTheUsersPathAndCompiler` (test/makepool).
