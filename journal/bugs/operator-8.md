# operator-8: three small defects of the controllers
Ids: operator-8. Tier 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--retention 0` meant a week | 0 selected the default | Builds expire at once. `--max-running-builds 0`, which had the same defect, is a usage error. | `TestRetentionOfZeroKeepsNoBuild` |
| A raised `--max-running-builds` started nothing | Only a submission carried the limit | The leader proposes its limit while builds are queued | `TestRaisedLimitStartsQueuedBuilds` |
| A refused `controllers remove` was audited | The record was saved first and stayed | It is withdrawn, and not logged | `TestRefusedRemovalOfAControllerIsNotAudited` |

**Cost.** A pool that has `--retention 0` must change that flag before the upgrade.
