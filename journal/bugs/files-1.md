# files-1: a later build undoes what a target has done to an earlier output

Ids: files-1, files-2. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [K5](K5.md).

**Symptom** After `sign`, or after Ninja had run a `strip` target, a build of `bundle` relinked the program and packaged it unchanged. d0559017 was right.

**Cause** The first fixes of K5 and ninja-6 took a change without evidence for the user's, and repaired it without running its real cause again. The pattern for a redirection missed `>> app`.

**Fix** A doubtful change is kept, unless the next build of the same targets can repeat the producer and all that followed it. An entry of Ninja without a time counts as a possible cause.

**Test** `TestChangeByATargetSurvivesTheBuildOfAnother` in `test/ninjaparity`.

**Cost** Part of K6 stays open.
