# make-1: a Makefile finds no tool beside its compiler
Ids: make-1. Tier 2. Status: open

**Found by** an independent model that tested `allstop make`.

**Symptom.** `$(dir $(shell which gcc))ar` does not exist, so the build fails. Giving the Makefile the directory of its toolchain avoids it.

**Cause.** `which` finds Allstop's script, whose directory has only compilers.

**Fix.** None yet. Links to the other tools would not serve `../lib`, and would change the order of `PATH`. Rewriting `execve` instead of `PATH` would, but traces every recipe.

**Test.** `TestToolIsFoundBesideTheCompiler` (test/makepool) is expected to fail.
