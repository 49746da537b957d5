# JC2: the console doubted voting while every round was saved

State: fixed

Found by a model-run test of the console.

- **Cause.** A voter behind a confined host makes the spare unknown, and the page took that for a possible stop. `qmesh status` did not.
- **Fix.** The page goes by the host's own findings alone. An unsaved last round that nothing explains is now such a finding, so both show it.
- **Tests.** `TestVotingIsNotDoubtedBecauseAVoterLiesBehindAConfinedHost`.
