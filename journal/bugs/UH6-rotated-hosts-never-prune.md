# UH6: a retired authority is never pruned once its hosts have rotated their keys

State: fixed

Found by a model-run test of the operator's tools, on real hosts. `prune` deleted nothing, and `publish` refused to retire those hosts until it had. Version 3 does not prune either.

**Cause.** A mark is signed with the keys of the newest term, and a rotation gives a retired authority no new term.

**Fix.** `publish` lets the hosts go once over a third of those voters have been shown an archive of all its rounds, which is what a mark would rest on.

**Test.** `TestRetiredAuthoritysRotatedHostsMayGoOnceTheyHaveBeenShownAnArchive`.

**Second fix.** A retired authority's mark may name a later manifest, and the same hosts then sign it with their keys of that one. It takes as many of them as before.
`TestRetiredAuthorityIsPrunedAfterItsHostsHaveRotatedTheirKeys` shows it, and that four new disks in turn still read `archived`.

**Not built: pruning by the term's end.** A host could delete what it has been shown once the manifest names the end. But a new disk learns only from a mark that slots were pruned, so after enough new disks they would read `empty`.
To take the end itself for a mark calls slots archived that no archive holds yet. It needs a later end with the archive's hash in its seal, as the operators' word that those rounds are archived.
