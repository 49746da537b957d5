# XE2: a follower skips a term between two polls

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** A follower was away while its agent joined an electorate, voted three times, and left. It got none of the three tallies, and no error.
- **Cause.** Its authorities came from the newest manifest alone, and the cursor then counted as having followed all before that.
- **Fix.** `departures.go` compares each manifest with the next. A cursor gets a place with each authority that its agent has left since, and moves past those manifests only then. That covers proposers, whose change begins no term.
- **Cost.** A host with such a follower reads all manifests once after each start, beside the loop.
- **Tests.** `TestAgentThatHasLeftGetsThePrunedRoundsOfItsTerms`, `TestAgentThatWasAProposerBetweenTwoPollsGetsThoseRounds`.
