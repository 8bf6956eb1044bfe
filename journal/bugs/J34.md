# J34: builds of the pool benchmark and the fault suite do not end in time

Tier 2. Status: not reproduced as a hang

**Found by** timeouts in `bench pool` and in `test/faults --ninja`, after which the results were not checked.

**Attempt.** At 07d32c84, `bench pool --nodes 16 --slots 4 --builds 10` on three cores again reached its timeout of 120 s, with two compile graphs still running.
With `--timeout 380s`, all ten builds were right after 118 s, and two of them were again the last by far. So the default timeout is about what those graphs need on so few cores.

`test/faults --ninja --faults 12 --seed 1702` had no violation. It was not run with `--network all`; [the earlier runs with it](../group-failures.md) ended with the right outputs.
