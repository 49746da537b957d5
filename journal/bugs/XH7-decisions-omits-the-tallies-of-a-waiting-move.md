# XH7: `decisions` omits the tallies of a waiting move

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** Earlier rounds were pruned. A move to hosts that were off was published, and then one to running hosts. The old voters saved three tallies. `qmesh decisions` on a new voter listed none, and exited with 0.
- **Cause.** The listing begins where the voters say that history does. Only the newest term's were counted, though it had not begun, and they held no round. `archive`, actuators and followers go by the same answer.
- **Fix.** A voter counts only for the term that it says is in force. So the old voters answer while a move waits.
- **Cost.** No answer comes in the moment of a handover in which neither term has such a quorum.
- **Tests.** `TestVotersWhoseTermHasNotBegunDoNotSayWhereHistoryBegins`.
