# FD9: a bad manifest file cut the host off, or kept a neighbour out

State: fixed

Found by a model-run test of the store, on real hosts. A host whose newest file was deleted refused the next manifest as its peer's fault. One with a flipped bit in an old file sent it to a neighbour for ever, and to its gateway (FG20).

**Cause.** Differences were unfolded from files on the disk, and files were passed on unchecked.

**Fix.** The files that the newest manifest rests on are in memory ([FD7](FD7-dead-disk-exits-with-3.md)). `Chain.Kept`, through which every file leaves a host, checks each once against the chain's hash and its signatures, and reports damage, which the host then mends.

**Tests.** `TestAHostPassesOnNoDamagedManifestAndMendsIt`, `TestARunningHostNeedsNoManifestFileToReadOldRoundsOrTakeTheNextManifest`.

**Cost.** The first export after a start unfolds every manifest.
