# LC2: `archive` passed a pruned tally's slot as empty

State: fixed

Found by a model-run test of the core, on real hosts.

- **How it showed.** With both archivers down, a run at a voter went past a pruned tally that the next motion did not name. Every tool exited with 0.
- **Cause.** That of [LO10](LO10-lists-began-at-a-returning-standbys-round.md).
- **Fix.** The run stops at that slot until an archiver gives the tally. `archive --from` on an archiver mends a folder that has such a hole.
- **Test.** `TestArchiveWaitsForAPrunedRoundThatNoLaterMotionNames`
