# CF1: a cleared retirement took the last copy of a voter's share

State: fixed

Found by a model-run test of [shares](../shares.md), on real hosts, before their release.

- **How it showed.** Both archivers had lost their disks, and `clear` let the former voter go that alone held six tallies. It also let all voters of a retired authority go, which left two copies.
- **Cause.** Only archivers counted as keepers of pruned rounds, and a refill asked no former voter.
- **Fix.** Such a host may go once it keeps no pruned round, or else an archiver is whole and enough voters stay to copy from it. A refill from voters asks the former ones too.
- **Cost.** The last voters of a retired authority need a `prune`, or more archivers, before they go.
- **Tests.** `TestFormerVoterIsNotRetiredWithTheLastCopyOfItsShare`, `TestLastVotersOfARetiredAuthorityStayWhileTheyKeepShares`.
