# LC1: `decisions` omitted the rounds before a cut-off standby's

State: fixed

Found by a model-run test of the core, on real hosts.

- **How it showed.** As in [LO10](LO10-lists-began-at-a-returning-standbys-round.md), which was found apart.
- **Cause.** The same.
- **Fix.** The same.
- **Test.** `TestVoterFindsTheFirstRoundsThoughNoLaterMotionNamesThem`
