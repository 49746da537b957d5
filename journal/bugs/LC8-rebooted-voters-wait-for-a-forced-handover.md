# LC8: rebooted voters gave no vote until a forced handover was due

State: fixed

**Found** by a model-run test of the core, on real hosts. With every host up, no round was saved for the rest of the wait.

**Cause.** A rebooted voter may have forgotten a stop, and asks the others to release it. They did so only for the newest term with a start, and a forced start is certified at once.

**Fix.** Both sides go by the last term that has begun, which passes over a forced start that lies ahead. A voter of that term takes the authority up when it starts. It used to wait for a call, which lost one more round.

**Cost.** None measured. As in a plain wait, the voter's referees must be up.

**Test.** `TestVotersThatRebootVoteOnUntilAForcedHandoverIsDue`.
