# FV3: a host that heard nobody said that voting had stopped

State: fixed

Found by a model-run test of the console, in Chromium. It counted every other host as missing.

**Fix.** With no link up, the console and `status` say that it may have stopped.

**Test.** `TestAHostThatHearsNobodyClaimsNeitherThatVotingHasStoppedNorThatItCanVote`.

**Cost.** None that is known.
