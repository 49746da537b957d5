# XQ13: two large ballots made no proof

State: fixed

A lead of a model-run test of version 5, shown by a unit test.

- **How it shows.** A host with hundreds of agents signs two ballots on an amount. Nobody can convict it.
- **Cause.** A proof took bodies of up to 3,072 bytes. A ballot with 512 seats and every digit has about 3,930.
- **Fix.** The limit is 4,096 bytes. A twin alarm holds two such ballots too.
- **Cost.** Version 5 calls such a proof false, so a fleet that goes back to it drops that proof.
- **Test.** `TestTwoOfTheLargestBallotsMakeAProof`.
