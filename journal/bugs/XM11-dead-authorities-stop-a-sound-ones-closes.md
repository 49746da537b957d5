# XM11: dead authorities stop a sound ones closes

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** One agent runs actuators for four authorities, and the voters of three die. A close of the sound one fails twice. The program follows the manual on `Unsure`.
- **How it shows.** Each try after the first second is `Unsure`, though all its voters answer, and every close lapses. With one dead authority they came up to 2 s late.
- **What is right.** The third try goes through.
- **Cause.** `awaitRead` (api/results.go) gives a credential two turns for listings of all authorities. Those of a dead one keep theirs for seconds, even when given up.
- **Fix.** A credential has its turns for each authority.
- **Tests.** `TestListingsOfADeadAuthorityHoldUpNoOthers`.
