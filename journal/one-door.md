# One door for manifests

**Problem.** Whether a manifest might be taken was decided in `api`, `link`, `host` and `cmd/qmesh`, each with its own subset, and only after it was signed. A signed manifest can be installed anywhere, so each check needed a second one behind it: a note `by-hand` in the folder, a field in the greeting, and neighbours that asked the mesh during a handshake. That left [PB1](bugs/PB1-new-host-spreads-a-refused-manifest.md), and caused [SA1](bugs/SA1-refused-manifest-holds-up-a-revocation.md) and [SA2](bugs/SA2-host-with-a-manifest-by-hand-is-stranded.md). The simulator ran none of it.

**Choice.** `protocol/change` has all the rules, with no I/O.

| Caller | Rule |
| --- | --- |
| `draft`, `review`, `sign` | `CheckDraft`: thresholds, electorates, and no retirement of a host with a role |
| `sign` | `CheckClearance`, and `Signings`: one manifest of each number for each key |
| `clear` | `Judge.Clear` asks the mesh, names the ends of retired authorities, and signs into the draft |
| `publish` | `Judge.Publish` asks the same, but for what is cleared |
| `install` | `Installable` stops a member before a manifest that only `publish` can judge |
| the greeting | `Judge.FromNewcomer` does the same for a key that is not in the mesh, unless this host is cut off |

A clearance is given hours before its manifest is published, so it must be about something that cannot change. That is why a host first loses its agents and its archiving, and must answer. A silent host may come back and take a message.

| Option | Why not |
| --- | --- |
| Clear a host that has agents, and ask about its messages again at `publish` | One manifest and not two, but a signed retirement could be refused again, and installed past the refusal |
| Have a cleared host refuse its agents' messages until the manifest comes | A draft that is dropped would leave it so, and any host could ask for that |
| A clearance for every rotation, readmission and move | The most uniform rule, and it would bring the hosts' proofs to every rotation. But a running machine with agents can give no lasting word, so `publish` would ask again anyway |
| Each leaving host signs for itself | A stolen one could say anything, and only the others know whether they hold its tallies |
| Apply the greeting's rule to members too | A manifest that was published on the small side of a partition could never reach the large one |
| Take a newcomer's manifests one by one | The first makes it a member, which may then bring the second |
| Delete leaving a branch with its data | If the hosts that leave are a quorum, they are the only holders of tallies from before the fork. That was [QC7](bugs/QC7-left-branch-forgets-tallies.md) |

**Cost.** Retiring a host takes two manifests and one more command. A dead host must be revoked, which waives the check, so the review names the authorities that may lose tallies by it. A mesh that is wholly stopped takes no rotation or move until some of it runs.

**What a record of signings cannot do.** It is two files, by the key and in the office. Someone with a copy of the key and an old copy of the office can still sign twice. A threshold of over half the keys means that one of the second set of signers must do so.

**The simulator.** Its operator signs and publishes through the core, and withdraws what that refuses. One schedule in six ends with a hasty operator on a mesh of its own. With the fix taken out, seed 55 found PB1, and seed 259 a judge that clears the last copies.
The first 3,000 schedules found [XC1](bugs/XC1-retired-voter-takes-a-fresh-tally.md). An earlier failure, seed 403, was the scenario's: it counted a survivor's copy that was not on disk, after it had destroyed a quorum.
At first the operator waited only one period for a verdict in a storm. That withdrew half of its new keys, so the storm now goes on while it waits. On the mesh whose mailboxes are damaged, the judge refused 66 of 562 moves and rotations in 500 schedules.
