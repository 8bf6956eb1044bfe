# documented-pool-limits: six rows that the manual states

Ids: J27, J38, J45, J51, J56, J64. Status: documented; none is a suspected hang or loss, and none was run again

| Id | What happens | Why it stays | In the manual |
|---|---|---|---|
| J27 | Synced artifacts are lost if 20 of 60 nodes die at once. | Beyond the tolerated failures. Readers get an explicit error. | [Guarantees](../../docs/guarantees.md#beyond-one-failure) |
| J51 | Starlark builds fail if the whole pool restarts, or a node and two backups stay away. | The same | The same |
| J64 | Parts of a long log or trace stay lost after such a failure, although a Ninja build succeeds. | They cannot be recomputed, and the gap is reported (`TestLostPartOfTheLogHidesNeitherTheResultNorTheOtherLines`). | The same |
| J38 | A build whose outputs need over half of the disks fails after two minutes. | [The cost of backups](../output-backups.md), without which any crash could fail it | [Artifacts](../../docs/artifacts.md#guarantees) |
| J45 | A test under `--label` that has used the network fails if its node leaves. | A repetition could repeat its effects on others. `--retries` allows that. | [Tests](../../docs/tests.md#where-a-test-runs) |
| J56 | Starlark threads and transfers of a low build do not yield, nor does the rerun of a failed command. | Only commands are promised to yield, and a rerun that yielded could fail for that reason again. | [Commands](../../docs/commands.md#low-priority) |
