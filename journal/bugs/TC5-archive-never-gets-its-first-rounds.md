# TC5: an archive never got the rounds from before its first file

State: fixed

Found by a model-run test of the operator's tools, on real hosts. One archive was begun on an archiver that was still refilling, and another by an earlier release after a move. The mesh later held the older rounds, and `archive` and `verify` exited with 0 without them.

**Cause.** Only the first run asked where the mesh's rounds begin.

**Fix.** Each run looks for an outcome before its first file: the host's oldest, the voters' oldest, and the last that the index calls missing. If it finds one, it archives from the oldest on.

**Test.** `TestArchiveGetsTheRoundsFromBeforeItsFirstFile`.

**Cost.** One more question to the voters for each authority and run. Rounds that `--from` skipped at a folder's start are fetched by the next run without it, if the mesh has them.
A first run on a refilling archiver still exits with 0, and notes in the index that earlier rounds are missing.
