# IC4: needed voters behind slow links doubled a round's time

State: fixed

Found by a model-run test of real hosts, and as RV25 by a model-run review. A round took 6.4 round trips, and 3.1 with the fix.

**Cause.** Package `gather` had its own quorum: two thirds of the hosts that are not quarantined, with the caller among them. So it left voters out of the later steps whom the true quorum needed. The same count steered floods, timeouts and forecasts.

**Fix.** A call carries its electorate, and `gather/quorum.go` asks that.

**Test.** `TestVotersBehindSlowLinksAreAskedInEveryStepIfTheQuorumNeedsThem`, with an opener that has no vote, and with uneven weights.
