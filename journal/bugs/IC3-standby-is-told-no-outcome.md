# IC3: followers on a standby with no vote got no tally

State: fixed

Found by a model-run test of the core, behind a dropper. It is the second find of [FZ9](FZ9-two-finds-of-fresh-schedules.md) too.

- **Cause.** The feed trusted any opener to get all outcomes, but rounds are repeated for voters only.
- **Fix.** A host with no vote reads the slots for its followers, as any outsider does.
- **Test.** `TestFollowerOnAStandbyWithNoVoteGetsATallyThatNeverCameThere`.
- **Cost.** While it has a follower, such a host asks the voters once a second.
