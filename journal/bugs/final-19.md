# final-19: `--env NAME=$NAME` repeated a modifying edge without its producer

Ids: final-19. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A local edge linked a program, and an edge with a depfile appended a resource to it. After an `--env` flag with the inherited value, the program had the resource twice.

**Cause.** The fix of [clients-45](clients-45.md), which was never released, decided for each edge alone: it kept the producer, and ran the dependent edge.

**Fix.** The fix of clients-45 was reverted: any change of `--env` runs the edges again, and the state has nothing about inherited variables.

**Test.** `TestEnvFlagDoesNotRepeatAModifyingEdgeWithoutItsProducer` in `test/ninjaparity`.

**Cost.** clients-45 is open again.
