# operator-25: replaced devices, shortened audit records, a revocation without effect
Ids: operator-25. Tiers 1 and 3. Status: fixed

**Found by** an independent model that tested the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `dump`, `profile` and `credentials renew` replaced a device or link | A rename over any path | That of [programs-11](programs-11.md) | There |
| The record of a `share` lacked its last users | The detail was cut at 256 bytes | It has up to 1 KiB, and then says how much is missing | `TestShortenedAuditDetailSaysSo` |
| `revoke --serial` with another role revoked nothing | Role and name had to match too | The serial number alone decides | `TestSerialNumberIsRevokedWhateverTheRole` |

**Cost.** Such a revocation from before the upgrade now takes effect.
