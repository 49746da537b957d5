# CG2: a reserve was closed though its count had moved

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** While the line was mute, SCADA closed the reserve and protection tripped it. The count went from 0 to 2, and the gateway closed it again.
- **Cause.** The fix of BS2 passed over a changed count together with the mere hints.
- **Fix.** Another count is a move.
- **Cost.** A counter that an RTU's restart clears bars a waiting reserve too.
- **Tests.** `TestWaitingReserveIsBarredByAnotherCountAndByNoMereHint`.
