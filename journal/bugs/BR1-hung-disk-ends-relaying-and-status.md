# BR1: a hung disk ends a host's relaying and its status

State: fixed

Found by a model-run test of the fix of [XS3](XS3-hung-disk-fills-the-memory.md), on real hosts. No release had it.

- **How it shows.** A voter's folder is frozen under large rounds. Each time that 8 MiB have piled up, no round crosses the host for about 10 s. From the first time on, `qmesh status` hangs.
- **Cause.** The bound on memory begins a new incarnation. That waited for the disk six times over, and had to delete and make the API's socket there.
- **Fix.** The sockets of the API and the console stay open for the next incarnation (`api/sockets.go`). The waits are those of [RC9](RC9-rotation-on-a-hung-disk-stops-relaying.md).
- **Cost.** An agent that connects between two incarnations waits for the next, where it was refused.
- **Tests.** `TestTheNextIncarnationServesTheSameSocketWithNoWrite` and `TestHostOnAHungDiskRelaysAgainSoonAfterARotation`. Each fails without its part of the fix.
