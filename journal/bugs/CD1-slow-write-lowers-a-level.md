# CD1: a slow write lowered a level that a second gateway had raised

State: fixed

Found by a model-run test of the gateway, on seeds 503175 and 507600.

- **How it showed.** In 2 of 10,000 drawn sags, a write of 30 MW waited for its select while a second gateway wrote a newer 60. The 30 came last.
- **Cause.** A shed for less stayed allowed until the read-back showed more.
- **Fix.** A level is written only with the most that any order in force asks for.
- **Tests.** `TestSlowWriteOfASmallerShedGivesWayToANewerOne`.
