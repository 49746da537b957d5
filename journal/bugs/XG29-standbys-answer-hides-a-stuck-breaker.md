# XG29: standbys answer hides a stuck breaker

State: open

Known issue (Switching): Standbys answer hides a stuck breaker.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A stuck feeder has a standby, which is the same agent. A shed by hand, with `--answers 5s`
- **How it shows.** Exit 0, and it is not named
- **What is right.** Exit 1
- **Cause, by reading.** `cmd/qmesh/propose_answers.go` `receive` keeps one answer for each agent, and a standby's is empty
- **Tests.** None yet.
