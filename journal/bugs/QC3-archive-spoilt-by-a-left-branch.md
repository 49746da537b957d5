# QC3: `archive` spoilt a folder that it had written on a left branch

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** The next run on the kept branch exited with 0. `verify` then called the whole folder not genuine.

**Cause.** `archive` compared only the network's identity. Signatures cover their branch, so no judge could take both indexes.

**Fix.** `archive` and `prune` refuse a folder whose manifests differ from the host's, and say to begin a new one.

**Test.** `TestArchiveOfALeftBranchTakesNoMoreRunsAndStaysGenuine`.

**Cost.** None.
