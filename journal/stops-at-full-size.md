# Stops at full size

## Questions

One host has no cost for packets, no slow machines and no idle tunnels, and [changes that were tuned there](stops-on-300-machines.md) gained nothing on separate machines.
A stop waits for the slowest of 300 nodes, which are shared by 32 builds, so a smaller pool has another tail.

1. Where are the late reports of a stop delayed, and what do a lost zone and a Ninja build of 65,000 commands wait for? This needs profiles and logs from the full pool.
2. With those waits removed, are 99% of the stops complete within 300 ms, beside e8326789 and the bare barrier on the same machines?
3. Which of the changes that answer the first question gain on those machines, and what is late after them?
