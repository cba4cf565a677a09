# A proxy's 404 ended a standby and an archiver

Area: backups and archives. State: fixed.

**Seen:** by a model tester. The proxy before a bucket answered `404 page not found` for 2 s, as one does while its backend restarts. The commands ended with `NoSuchBucket` or `NoSuchKey`.

**Cause:** the S3 library invents those codes for a 404 without XML, and `AccessDenied` for such a 403. We took them for the store's word.

**Fix:** such answers no longer reach the library. They have no code, and so are tried again.

**Test:** `TestAStore`.

**Cost:** a wrong endpoint that answers 404 fails only after `--timeout`.
