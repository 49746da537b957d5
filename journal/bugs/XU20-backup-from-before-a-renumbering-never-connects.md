# XU20: backup from before a renumbering never connects

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host and its only neighbour get new addresses. Later it is recovered from the backups that the page asks for
- **How it shows.** It listens and dials at the old addresses, and never gets a link
- **What is right.** It votes, or the page says what to do
- **Cause.** docs/backup.md asks for no backup after a move, and for no `manifest install`
- **Fix.** The manual's steps were the fault. They now give the recovered host the office's manifests.
- **Tests.** That `install` gives a host its neighbour's new address is in `change/doors_test.go`. No test reads that sentence of the manual.
