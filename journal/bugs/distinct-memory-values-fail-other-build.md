# distinct-memory-values-fail-other-build: distinct values of `memory_mib` failed another build

Ids: distinct-memory-values-fail-other-build. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** 5,000 commands with distinct values that needed a larger node took 1,250 MiB of each agent, and a build with 40 MB was failed.

**Cause.** Each value was a selector with shards of its own, and the links between shards were charged to no build.

**Fix.** A thread asks for the size of the smallest nodes that fit its command, so the selectors depend only on the pool. Links count in a shard's size. The agents now peak at 230 MiB.

**Test.** `TestCommandsThatFitTheSameNodesShareOneSelector`, `TestEstimateCoversWaitSetsAndLinks`.

**Cost.** A smaller node that joins later takes only the commands that ask after that.
