# operator-49: a running client ignored its renewed certificate
Ids: operator-49. Tier 3. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** After `credentials renew`, `run` and `ninja` still failed at the expiry of the previous certificate.

**Cause.** A client took only the addresses from its reloaded configuration.

**Fix.** A client reloads its credentials as a daemon does, and so do its clones and its watchdog. It ignores a file with another holder or authority.

**Test.** `TestRunningClientUsesItsRenewedCertificate` (test/operations).

**Cost.** A handshake reads the configuration, at most once a second.
