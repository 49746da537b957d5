# XU8: returning host runs the next release hours early

State: open

Known issue (Recovering and upgrading): Returning host runs the next release hours early.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host is off while the fleet goes back, and while another try is published for the next day. It starts
- **How it shows.** It stays on the bad build, and no `status` says so
- **What is right.** It runs the old release until that time
- **Cause, by reading.** It learns both manifests in a row. After the first, `Wanted` is still `From`, so `record.go` `Learn` sets `Stays` for the second
- **Tests.** None yet.
