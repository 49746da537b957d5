# WR2b: a tunnel to the local socket lets a dead program's message follow its successor's

State: open

Known issue (wrong): Behind a tunnel to a host's local socket, a message of a program that has ended can arrive after its successor's. Use TLS between machines.

Found by a model-run check of the clients' record, on real hosts.

- **How it shows.** A tunnel to `api.sock` holds up "open" of a program that then ends. Its successor sends "close". The receiver gets "close", and then "open".
- **Cause.** The host takes a local caller for alive while its socket is open, and the tunnel keeps it open. The guard of [XE9](XE9-earlier-message-arrives-after-a-later-one.md) is only for TLS.
- **Expected failure.** `TestSendThatALocalTunnelHeldUpDoesNotFollowItsSuccessors`.
- **The two runs.** One local process has two connections. The newer sends "close", and then "open" comes on the older. That process is a tunnel whose first program has ended, or a living program with a pool. The host sees the same peer, bytes and times, and only a refusal would tell them apart.
- **Tried.** To guard local connections too ([patch](../patches/guard-local-connections.patch)). The expected failure then passes. But a living program whose pool grew to eight connections had 16 of 36 sends refused, against none. That is plain use with no fault, and version 7 never refused it. So the patch is not taken.
- **Not tried.** To guard only batches that say when they were written. That leaves plain calls, and `Close` in the library repeats nothing, so two living programs could lose a last send.

**A model-run second reading, at the end of version 8.** The two runs show only that no fix is free of refusals. The patch is a fix, and its cost is that of the same rule over TLS. So this bug is open by choice.
It needs no more than a delay in a tunnel and a program's end, which the promise of order covers. A call that named its program would tell the runs apart, for programs that send that.
