# ER2: naming more archivers hid the voters' shares

State: fixed

Found by a model-run test of [shares](../shares.md), on real hosts, before their release.

- **How it showed.** Two dead archivers were replaced by three while the keeper was paused. All three said that they were whole, and a follower got `data_loss` for tallies that the keeper held.
- **Cause.** Refills, reads and clearances counted the newest manifest's archivers, which left voters no shares.
- **Fix.** They look for shares by the fewest archivers that any manifest has named. A host stores that number with the former archivers, in a row that version 5 passes over.
- **Cost.** A host reads its old manifests once more.
- **Test.** `TestSharesStillCountOnceDeadArchiversAreReplacedByMore`.
