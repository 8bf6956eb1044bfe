# recovery-counts-as-lag: survivors are blamed for the load of a recovery

Ids: recovery-counts-as-lag, part of stop-rounds. Tier 2. Status: fixed on one host; not measured on separate machines

**Found by** [the loss of a zone on 480 machines](../zone-at-peak-load.md).

**Symptom.** 19 nodes were called saturated 3 to 8 s after the fault. They took no threads for 2 minutes, and their shards moved once the recovery had ended.

**Cause.** A recovery saturates a small machine's core, mostly in the kernel. The only protection was the controllers' verdict on the whole pool, which averages over 2 s and then travels in two heartbeats, so the first saturated nodes were blamed before it arrived.

**Fix.** A node discards every missed stop, stall and saturation while it restores a shard, replays recovered threads or copies a log to new backups, and until its CPU samples no longer cover that work. See [lag verdicts](../lag-verdicts.md#the-load-of-a-recovery).

**Test.** `TestDelayDuringARecoveryIsNoLag` (internal/node/health), for each of the three sources of the verdict.

**Cost.** A slow node is named up to 3.75 s after its part in a recovery has ended, and not during it.
