# Warnings that became defaults

A model-made review of version 4 found eight places where the manual warned, and the product did nothing.

| The warning | Now | Test |
| --- | --- | --- |
| Publish a second manifest | Only the newest format is written | |
| Set `closes` and `confirm` | A breaker must declare its trip, close and position | |
| Add `--passphrase` | `keygen` asks at a terminal | `TestKeygenAsksForAPassphraseAtATerminal` |
| Name two archivers | `draft` refuses fewer, outside a trial | `TestOnlyATrialBeginsWithoutArchiversAndItEndsOnlyWithTwo` |
| Set `archive_keep_s` on every host | The manifest's time outranks it | `TestManifestsTimeToKeepOutranksEachHostsOwn` |
| Keep proofs in the office | `draft` fetches them for a rotation, unless it is told `--offline` | `TestRotationIsDraftedOnlyWithAHostsProofsOrOffline`, `check-fleet` |
| Start new voters first, and publish one change at a time | `publish` refuses, unless it is told `--anyway` | `TestAuthorityMovesOnlyToRunningVotersAndOneChangeAtATime` |
| Give `vote` the `--body` | Without it a vote goes only to a motion with no text | `TestVoteWithoutABodyGoesToNoText` |

## What else was weighed

| Option | Why not |
| --- | --- |
| `keygen` refuses a script that gives no passphrase | Every script of version 4 would stop, and most would keep the passphrase beside the key |
| `draft` picks two archivers by itself | All others would then delete tallies, and leave the last copies on disks that nobody chose |
| Refuse every manifest with fewer than two archivers | A present network could then revoke nobody until it had found large disks |
| `publish` has no `--anyway` | The manifest is signed by then, and would hold up a revocation behind it. The wait costs time, and never a right answer |
| Refuse whenever the manifest adds the hosts that the next term needs | The playbook starts new hosts only after the running ones have taken the manifest. That wait harms only a move to [mostly other hosts](bugs/FR3-rounds-of-a-wait-unreadable.md), so only that is refused |
| Refuse a readmission too | Built first. A test then could not readmit a culprit whose own rotation was the handover that waited |
| Refuse any change beside one dead voter of four | It would avert the rest of [RS1](bugs/RS1-restart-in-a-handover-beside-a-dead-voter.md). But such a handover ends within a slot unless another voter has restarted, and no report says that one has |

The simulator, the lab and the outside check publish as `--anyway` does, so they still meet queues of handovers.
