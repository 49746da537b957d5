# XS4: renewed certificate is never used

State: open

Known issue (Recovering and upgrading): Renewed certificate is never used.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Root puts a renewed certificate and key in place, and then runs `chown`. One connection comes between
- **How it shows.** The old certificate is served from then on, so it will expire in use. The log and `status` say nothing
- **What is right.** The new one is served
- **Cause, by reading.** `api/certificate.go` `refresh` notes the files' times before the load, and so never tries a failed one again. `get` drops the error
- **Tests.** None yet.
