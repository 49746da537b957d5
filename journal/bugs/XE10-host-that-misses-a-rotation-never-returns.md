# XE10: host that misses a rotation never returns

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Keys are rotated two at a time by the guide, with no `--anyway`. One host is down from its own rotation until its neighbours have had theirs, one of them in a later manifest
- **How it shows.** After its start it has no link and the old manifest, for all 100 s. Its log blames the MTU. A random run showed the same after a cut
- **What is right.** It gets the manifests and its next key
- **Cause.** `internal/daemon/link`: `tellWhy` (manifests.go) sends only the manifests up to the one that ended its key. `catchUpFromNewcomer` (handshake.go) takes all that the peer claims, or none. Each waits for the other
- **Fix.** The neighbour closes its half of the connection after the last manifest that it may show. The host takes that shorter run, starts under its next key, and then gets the rest.
- **Cost.** None.
- **Tests.** `TestAHostThatMissedItsOwnRotationAndThenItsNeighboursLearnsOfItsOwn`.
