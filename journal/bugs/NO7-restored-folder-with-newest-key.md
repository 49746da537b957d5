# NO7: a host restored from before its rotation halted as if revoked

State: partly fixed

Known issue (Recovering and upgrading): A recovered host with no data halts if its manifests are older than its key, until it is given newer ones.

Found by a model-run test of backup and restore. The folder's backup was older than the rotation, and `host.key` newer, as the guide has it. The host exited with 3.

**Cause.** It took a key that its manifests did not name for one that they had ended, and asked nobody.

**Fix.** If no manifest has ever named the key, the store's mark says which host this is. The host runs its links alone, until a neighbour's greeting brings the manifest that names the key. It halts if a neighbour has nothing newer, and exits with 2 if none has brought any within a minute.

**Test.** `TestAHostWhoseKeyIsNewerThanItsManifestsAsksItsNeighbours`.

**Left.** With `data` lost as well, nothing in the folder says who the host's neighbours are. It halts, and says to run `qmesh manifest install`.
The manual's recovery now has that step. It could ask every host that its manifests name, which was not tried. `TestHostWithNoStoreAndAKeyNewerThanItsManifestsAsksItsNeighbours` is the expected failure.

**Cost.** Such a host runs its links for up to a minute before it gives up.
