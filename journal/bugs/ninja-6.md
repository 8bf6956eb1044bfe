# ninja-6: a new header or an altered output is not noticed

Ids: ninja-6, ninja-11, ninja-12. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested Ninja builds.

**Symptom** "No work to do" after a header appeared in a directory that a command had missed, after one appeared beside its includer, and after CMake had reconfigured a directory with a truncated program.

**Cause** A missed directory counted only if it held a file that the command had found elsewhere. Only the directory of the source preceded the include path. Any newer `.ninja_log` was taken for proof that Ninja had run an edge, and after `ninja -t restat` an altered output no longer matched its run.

**Fix** For a run on the pool, any new file in a missed directory counts, unless an edge declares it or it is a depfile or response file. For a compilation, only a header counts in the build directory. The directory of each input is searched, and a file there counts if a neighbor includes that name in quotes. An alteration is Ninja's only if the log has an edge that Ninja may have run since, and that names or needs the output. A run stays valid across `-t restat`.

**Test** `TestHeaderThatWasMissedWithItsDirectoryIsNoticed`, `TestHeaderBesideItsIncluderHidesAnother` and `TestRewriteOfTheLogValidatesNoAlteredOutput` in `test/ninjaparity`.

**Cost** A build that writes undeclared files into a new directory of a search path causes one further build, since a node reports only the first missing component.

**Wrong guesses and failed attempts** The first version required the alteration to lie within the logged run. Ninja 1.11 logs no time for a custom target, so Allstop undid its `strip`. Counting every such entry let an old `install` validate any alteration.

**Second fix** The end of a plan invalidates the entries without a time. That fix also required such an entry to name the file after a rewrite of the log, which caused [files-9](files-9.md) and was undone. `TestOutputThatTheUserAltersBetweenATargetOfNinjaAndARewriteOfTheLog` and `TestChangeByATargetOfNinjaSurvivesARewriteOfTheLog` show both sides. The four expected failures of the first show what is left: no file records when Ninja ran that target.

**Why the rest has no fix** Compare `ninja sign; cmake .`, where the target's script changes `app`, with `ninja sign; edit app; cmake .`, where it changes nothing. No process of Allstop runs in either. Both leave the same line without a time in `.ninja_log`, a log with the time of the reconfiguration, and an `app` that changed between Allstop's last build and that time. The first must keep `app` and the second must rebuild it, so any rule on those files is wrong for one. The same holds if the edit precedes the target and lies within its logged duration of the log's time, or if a later edge of Ninja has set that time.

**End of ninja-6.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestChangeDuringAnUnobservedBuildFollowsNinjasRule`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
