# YM1: a cursor could name an earlier life than that of its last message

State: limit

Known issue (Sending messages): A receiver that holds unconfirmed messages, and does not name them in `held`, can get an older one after them if both hosts lose their disks.

**Found by** reasoning about [the cursor's life](../mail-lives.md#the-cursors-life), and shown by its model and in the simulator. It was not tried on real hosts.

| Form | Fix | Test |
| --- | --- | --- |
| A program on `Exchange` holds an unconfirmed message while both hosts lose their disks. Its host gives the next life the same turn, and the program keeps the higher value, which may be the earlier life's. A backup's message can then follow a later one | A receiver names what it holds, in `held`. For one that gives only its ticket, the next life leaps 16 turns, and names no start until it is confirmed. No delivery names one further ahead than that | `TestBackupOvertakesNothingThoughAHostForgotWhatItsReceiverHeld`, and the model's `TestHighestLifeIsTheLastThoughAProgramKeepsWhatItsHostHasForgotten` |
| Found on the way, and in the Go library too: the backup's message follows the held one itself | `held` | `TestBackupOvertakesNoMessageThatItsReceiverStillHolds` |
| A receiver's host has lost the manifest that moved a sender, and takes the former host's running life for the latest | While the cursor's era is beyond the host's manifests, a running life proves nothing. A message is later only if its host lists the cursor's life as earlier, or took it after the cursor was shown | `TestFormerHostOvertakesNothingThoughTheMoveIsForgotten` |

**Cost.** Without `held`, a cursor names no start for one delivery. If its host loses its disk just then, and the sender's has restarted, an unrepeated message of another session is a gap.
After a branch is left, a message that waited at a sender's other host is a gap.

**What no host can know.** A program that keeps deliveries, and tells its host of them neither in its cursor nor in `held`, has the order only among those that it has told of.

**Rejected.** Waiting for the manifest stops a pair for good after a branch is left. Waiting until the neighbours have none newer cures nothing, since the only neighbour may be the former host.
Handing a new life's first message over alone stalls a reader that confirms in bulk. Giving every run its exact lifetime cost two bytes each, and `TestSearchesAloneClearABacklog` then failed. So only a run that is asked for again has it.

**Two runs.** A host on a new disk gets a backup's "open", and a receiver whose cursor is empty. That receiver either holds a later "close" or holds nothing, and without `held` it sends the same in both. Likewise nothing tells a host in which order two programs that are connected at once sent, or acted.

**Expected failure.** `TestKnownIssuesShowOnlyWithTheirFaults` has this story, and its control.
