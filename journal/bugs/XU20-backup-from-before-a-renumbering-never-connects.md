# XU20: backup from before a renumbering never connects

State: open

Known issue (Recovering and upgrading): Backup from before a renumbering never connects.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host and its only neighbour get new addresses. Later it is recovered from the backups that the page asks for
- **How it shows.** It listens and dials at the old addresses, and never gets a link
- **What is right.** It votes, or the page says what to do
- **Cause, by reading.** docs/backup.md asks for no backup after a move, and for no `manifest install`
- **Tests.** None yet.
