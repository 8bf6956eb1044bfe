# clients-3: private keys were uploaded unless the header filled its line

Ids: clients-3. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** Keys in `.env.local`, YAML, a JSON array, XML, and PEM files with trailing spaces, a byte order mark, UTF-16 or CR were uploaded. So were keys in DER.

**Cause** The header had to be alone on a line, or in a JSON object.

**Fix** A header counts anywhere if base64 follows it after spaces, escapes and punctuation. DER keys are parsed, and PKCS #12 and PuTTY files are recognized by their start.

**Test** `TestPrivateKeyIsRecognizedInAnyText` in `internal/store/workspace`.

**Cost** A source with a test key in a string is left out unless Git tracks it, and is compiled on the client by `allstop ninja`.
