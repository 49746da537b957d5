# FV4: a host with no link was able to vote

State: fixed

Found by a model-run test of the console, in Chromium. Its only neighbour had been revoked.

**Cause.** Readiness excused a host with no neighbours, for the sake of a network of one.

**Fix.** It excuses only that network.

**Test.** `TestAHostThatHearsNobodyClaimsNeitherThatVotingHasStoppedNorThatItCanVote`.

**Cost.** None that is known.
