# FD7: a dead disk ended the host with the status that systemd never restarts

State: fixed

Found by a model-run test of the store, on real hosts. An agent read a round of an earlier electorate while the disk failed, and the host exited with 3.

**Cause.** Any error in reading an old manifest was taken for damage, and every end of the loop for a halt.

**Fix.** A running host keeps the manifests' files in memory (`host/shelf.go`): the first, and up to 16 MiB of the others. A file that fails all the same shortens the chain until the store or a neighbour has replaced it, and is renamed only if it was read and found wrong.
A damaged first manifest, and a timer that the system refuses, give status 2. A new incarnation that cannot read the key uses the last one's.

**Test.** `TestARunningHostNeedsNoManifestFileToReadOldRoundsOrTakeTheNextManifest`.

**Cost.** That memory.
