# XS4: renewed certificate is never used

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Root puts a renewed certificate and key in place, and then runs `chown`. One connection comes between
- **How it shows.** The old certificate is served from then on, so it will expire in use. The log and `status` say nothing
- **What is right.** The new one is served
- **Cause.** `api/certificate.go` `refresh` notes the files' times before the load, and so never tries a failed one again. `get` drops the error
- **Fix.** The files' times are noted only after a load that has worked, so each connection tries again until one does.
- **Cost.** Two small reads for each connection, while the files are bad.
- **Tests.** `TestACertificateThatFailedToLoadIsTriedAgain`. It fails without the fix.
