# PE4: `credential --replace` ended before any neighbour had the copy

State: fixed

**Found by** a model-run test of [KS4](KS4-restored-key-file.md)'s fix, on real processes.

**How it showed.** The host was killed just after the command, and its whole folder restored. The replaced credential worked for good, though four neighbours were linked throughout.

**Cause.** The command waited for the host's own store alone, and nobody answered a copy.

**Fix.** A neighbour hands a new copy back once it is synced, and the command waits for that. It does not wait if no neighbour is linked, or for over 3 s: the credential has ended either way, and KS4 has what stays.

**Test.** `TestReplacementWaitsForALinkedNeighboursDiskAndABlankStoreForItsWord`. In the first script the credential now ends 0.1 s after the restored host is ready, in 2 of 2 runs.

**Cost.** The command takes one more round trip and sync.
