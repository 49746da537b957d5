# FH8: `prune` deleted on the word of a file that `verify` called forged

State: partly fixed

Known issue (Reading history): With no archivers, `prune` deletes rounds though their archive file was damaged after it was shown.

Found by a model-run test of pruning. One changed character in a file's manifests made it useless, and all four hosts deleted its rounds.

**Cause.** The command only decoded a file, and the host compared only the records. Nobody looked at the manifests, the range, or the boundaries that follow a record.

**Fix.** `prune` opens the folder as `verify` does, under the host's network. It checks the indexes, and for each file its digest, its manifests, and one outcome for each combination of terms and boundaries.
A file that no index lists is checked whole. It reads again the files of rounds that the host was shown earlier and still holds. A lost file gives status 1.

**Test.** `TestNoCommandPassesOverAHoleInAnArchive`.

**Cost.** Each run reads every index. To verify every outcome was rejected: a host at full load has 650,000 a day, and the signed digest and the host's own copy already vouch for their bytes.

**Left.** A host that has been shown a sound file deletes by itself once the voters agree, even if the file is damaged meanwhile.
