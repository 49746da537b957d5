# XQ6: culprit is counted long after its proof

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Seven voters, two of them faulty, and a deadline of 40 s. The faulty opener signs a motion and hides it. The other is convicted everywhere. 27 s later the opener shows the motion, and the culprit votes.
- **How it shows.** The tally is saved 27 s after the proof, and "yes" wins only by the culprit's vote. It takes a deadline of over 5 s.
- **What is right.** Voters refuse it: the hard limit is 5 s.
- **Cause.** round/voter.go `onTally` refuses only if the proof is older than the opener's own date on the motion. KS3 speaks only of the 5 s.
- **Fix.** A voter also refuses such a tally once it has held the proof for 2 s, whatever the motion's date. Closers still finish a tally that is locked.
- **Cost.** An honest opener that gets the proof 2 s after its voters loses the round.
- **Tests.** `TestVoterEndorsesOnlyATallyThatStandsWithoutItsCulprits`, since [KS3](KS3-quarantined-host-counted.md) ended the 2 s.
