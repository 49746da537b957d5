# NO7: a host restored from before its rotation halted as if revoked

State: fixed

Found by a model-run test of backup and restore.

- **How it showed.** The folder's backup was older than the rotation, and `host.key` newer, as the guide has it. The host exited with 3.
- **Cause.** It took a key that its manifests did not name for one that they had ended, and asked nobody.
- **Fix.** If no manifest has ever named the key, the store's mark says which host this is. With `data` lost as well, the key file does: `enrol` writes the name in a header that earlier releases pass over. The host runs its links alone, until a neighbour's greeting brings the manifest that names the key. It halts if a neighbour has nothing newer, and exits with 2 if none has brought any within a minute.
- **Cost.** Such a host runs its links for up to a minute before it gives up. A key that an earlier release made has no name, so with no `data` it still needs `qmesh manifest install`, as the manual says.
- **Tests.** `TestAHostWhoseKeyIsNewerThanItsManifestsAsksItsNeighbours`, `TestHostWithNoStoreAndAKeyNewerThanItsManifestsAsksItsNeighbours`.
