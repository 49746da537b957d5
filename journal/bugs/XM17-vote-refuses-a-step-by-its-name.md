# XM17: vote refuses a step by its name

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The steps are 0, 50 and all. Each voter runs `vote ID 50 --amount`.
- **How it shows.** No vote is cast, and the round is inconclusive.
- **What is right.** 50 wins.
- **Cause.** `cast` (cmd/qmesh/vote.go) tries the number before the name.
- **Fix.** A step's name comes first.
- **Tests.** `TestVoteTakesAStepWhoseNameIsANumberAmongOthersThatAreNot`.
