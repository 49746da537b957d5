# KS4: restoring a copy of the key file revived a credential that was replaced

State: partly fixed

Known issue (Dealing with an intruder): A replaced credential works again if a moved folder or a snapshot is put back with no boot, or the first neighbour to answer has missed the replacement or cannot open its store, until a neighbour that knows of the replacement answers.

**Found** in the manual's own table of restores, and shown on real hosts by a model-run test of access.

**Cause.** Replacements were recorded only in the key file.

**Fix.** The store keeps a copy, which is synced before `--replace` ends. Each neighbour keeps one too, under a MAC, and hands it back at every new connection (`protocol/escrow`).
The host goes by all of them, and appends to the key file what that lacks. A copy that adds no replacement is passed over, so no neighbour can undo one.

**Tests.** `TestRestoredKeyFileRevivesNoCredential`, `TestNeighbourEndsACredentialThatARestoredFolderRevived` and `TestNeighbourCanNeitherForgeAReplacementNorUndoOne`.

**Cost.** A port, and up to 32 KiB for each neighbour. A host that has replaced a credential sends its copy to each neighbour every 30 s, and gets it back. Neighbours learn whose credentials were replaced.

**With `data/` lost,** the host takes no credential until a neighbour has answered: see [blank-hosts](../blank-hosts.md). `TestRestoredKeyFileRevivesNoCredentialOnALostDiskWithNoNeighbour`.

**With both restored,** the folder is byte for byte one in which nothing was replaced. That was long taken for a hard limit. But no program that restores a file can set its ctime back.
The store notes the key file's ctime while the host runs. If it differs at a start, the host waits as with a blank store. `--all --replace` ends that wait on a host that is cut off. `TestRestoredFolderRevivesNoCredentialWithNoNeighbour`.

**The first neighbour to answer** may have missed the replacement. The host waits for all, or for 1 s after the first. `TestRestoredFolderHearsTheNeighbourThatAnswersSecond`.

**During the wait** a replaced credential could still make every call of a viewer, as the outside check found. Only status, readiness and metrics stay open now.

**After a boot** the host waits too, since an image keeps the ctime. A neighbour with no store may end that wait, or a blackout and one bad disk would keep a gateway from shedding. The cost: a machine that boots while it is cut off refuses its agents until it has a link. `TestMachineThatHasBootedTakesNoCredentialUntilANeighbourHasAnswered`.

**What stays.** `TestFolderThatIsMovedBackWithNoBootRevivesNoCredential` is the expected failure.

| Case | The only cure | Why not |
| --- | --- | --- |
| A snapshot or a folder that was moved aside is put back with no boot, or an image from before stores noted the boot | Wait for a neighbour at every start | A substation that restarts while it is cut off would refuse its own agents. They could not queue a message, read a tally or hear `overdue`, all of which is promised |
| Every neighbour that has the copy is silent, and another answers | Wait for all | One dead or lying neighbour would keep an honest host from voting |
| No neighbour heard of the replacement | None: no disk records it | |

The first two are choices between two promises, and not impossibilities.
