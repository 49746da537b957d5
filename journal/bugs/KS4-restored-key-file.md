# KS4: restoring a copy of the key file revived a credential that was replaced

State: partly fixed

**Found** in the manual's own table of restores, and shown on real hosts by a model-run test of access.

**Cause.** Replacements were recorded only in the key file.

**Fix.** The store keeps a copy, which is synced before `--replace` ends. Each neighbour keeps one too, under a MAC, and hands it back at every new connection (`protocol/escrow`).
The host goes by all of them, and appends to the key file what that lacks. A copy that adds no replacement is passed over, so no neighbour can undo one.

**Tests.** `TestRestoredKeyFileRevivesNoCredential`, `TestNeighbourEndsACredentialThatARestoredFolderRevived` and `TestNeighbourCanNeitherForgeAReplacementNorUndoOne`.

**Cost.** A port, and up to 32 KiB for each neighbour. A host that has replaced a credential sends its copy to each neighbour every 30 s, and gets it back. Neighbours learn whose credentials were replaced.

**With `data/` lost,** the host takes no credential until a neighbour has answered: see [blank-hosts](../blank-hosts.md). `TestRestoredKeyFileRevivesNoCredentialOnALostDiskWithNoNeighbour`.

**What stays.** If the key file and `data/` are both restored, the credential works until a neighbour that has the copy connects. The same holds for good if no neighbour heard of the replacement.

**Why.** Such a folder is byte for byte one in which nothing was replaced. So a host could only refuse every credential after every start, until it has heard a neighbour.
A substation that restarts while it is cut off would then lock out its own agents, which could queue no message. `TestRestoredFolderRevivesNoCredentialWithNoNeighbour` is an expected failure.

**A model-made second reading** found this to be no hard limit. The wait that a host with no `data/` makes would end it at every start, and costs only the service of a host that starts while it is cut off.
Such a host could also queue its agents' messages, and send none until a neighbour has borne out their credential. The lasting form would end if `--replace` failed until a neighbour had stored the replacement.
