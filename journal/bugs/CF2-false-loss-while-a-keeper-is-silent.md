# CF2: a follower got `data_loss` while a share's keeper was silent

State: fixed

Found by a model-run test of [shares](../shares.md), on real hosts, before their release.

- **How it showed.** Both archivers got new disks while the keeper was paused. A follower was told that its tallies were lost, and so were later ones on that host, after all copies were back.
- **Cause.** A read took the archivers' word that nobody holds a slot, though they were refilling.
- **Fix.** A report says whether its host is refilling. Where voters keep shares, only an archiver that is not can show a loss.
- **Cost.** The follower waits for that keeper, or for its revocation.
- **Test.** `TestNoLossIsDeclaredWhileAllArchiversRefillFromASilentKeeper`.
