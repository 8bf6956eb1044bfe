# A slow download can show no progress

Ids: slow-download-has-no-notice. Tier 3. Status: fixed

**Found by** the project's own tests: `TestSlowLinkCarriesAnUploadAndADownload` failed once on a loaded host.

**Symptom** A download of 6 s succeeded without any "Waiting for the download" notice.

**Cause** By reading: the client printed the notice only when a healthy report of the controller arrived. Reports share the connection, so on a slow link they can wait behind the whole download.

**Fix** The notice follows the client's own count of bytes. The test is unchanged.

**Test** `TestTransferIsAnnouncedWithoutAHealthyReport` fails without the fix.

**Cost** None.
