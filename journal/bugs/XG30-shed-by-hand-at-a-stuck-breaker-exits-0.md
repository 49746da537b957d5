# XG30: shed by hand at a stuck breaker exits 0

State: open

Known issue (Switching): Shed by hand at a stuck breaker exits 0.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The same with no standby. The gateways order more within the 5 s
- **How it shows.** Exit 0, with `Held: g2/feeder`
- **What is right.** Exit 1
- **Cause, by reading.** `cmd/qmesh/propose_answers.go` `effectOf` skips a breaker whose newest order is another
- **Tests.** None yet.
