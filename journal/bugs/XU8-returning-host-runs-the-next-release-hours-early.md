# XU8: returning host runs the next release hours early

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host is off while the fleet goes back, and while another try is published for the next day. It starts
- **How it shows.** It stays on the bad build, and no `status` says so
- **What is right.** It runs the old release until that time
- **Cause.** It learns both manifests in a row. After the first, `Wanted` is still `From`, so `record.go` `Learn` sets `Stays` for the second
- **Fix.** A second try no longer counts as undoing the way back, since that is marked (XU6). So it sets no `Stays`.
- **Tests.** `TestHostThatMissedTheWayBackTakesItAlthoughAnotherTryIsPublished`. It fails without the fix.
