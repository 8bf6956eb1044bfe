# operator-29: the steps for a restore did not complete after a controller had been replaced

Ids: operator-29. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** The restored controllers waited for ever for one that had been removed after the backup.

**Cause.** The steps started the present controllers, but a backup knows only those of its time. Each of them must answer, because it may hold a newer state.

**Fix.** The steps now start the controllers that the backup names, and then repeat the replacement. The reason in `/healthz` says so too. The wait itself is unchanged: without it, one old disk and one empty disk could discard confirmed commands.

**Test.** `TestRestoreAfterTheReplacementOfAController` (test/operations) follows the steps.

**Cost.** Such a restore needs credentials and a process for each removed controller.
