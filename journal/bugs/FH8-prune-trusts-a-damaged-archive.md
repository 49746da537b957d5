# FH8: `prune` deleted on the word of a file that `verify` called forged

State: fixed

Found by a model-run test of pruning. One changed character in a file's manifests made it useless, and all four hosts deleted its rounds.

**Cause.** The command only decoded a file, and the host compared only the records. Nobody looked at the manifests, the range, or the boundaries that follow a record.

**Fix.** `prune` opens the folder as `verify` does, under the host's network. It checks the indexes, and for each file its digest, its manifests, and one outcome for each combination of terms and boundaries.
A file that no index lists is checked whole. It reads again the files of rounds that the host was shown earlier and still holds. A lost file gives status 1.

**Test.** `TestNoCommandPassesOverAHoleInAnArchive`.

**Cost.** Each run reads every index. To verify every outcome was rejected: a host at full load has 650,000 a day, and the signed digest and the host's own copy already vouch for their bytes.

**Second fix.** A host that had been shown a sound file deleted by itself once the voters agreed, which could be days later and after the file was damaged.
Now it deletes only what a mark covers at the end of a run of `prune`, which has just checked the files. That costs the hosts that were shown an archive first one more run.
`TestHostDeletesOnTheOperatorsWordOnlyJustAfterTheFilesWereChecked` shows it.
