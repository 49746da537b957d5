# WR2b: a tunnel to the local socket lets a dead program's message follow its successor's

State: open

Known issue (wrong): Behind a tunnel to a host's local socket, a message of a program that has ended can arrive after its successor's. Use TLS between machines.

Found by a model-run check of the clients' record, on real hosts.

- **How it shows.** A tunnel to `api.sock` holds up "open" of a program that then ends. Its successor sends "close". The receiver gets "close", and then "open".
- **Cause.** The host takes a local caller for alive while its socket is open, and the tunnel keeps it open. The guard of [XE9](XE9-earlier-message-arrives-after-a-later-one.md) is only for TLS.
- **Expected failure.** `TestSendThatALocalTunnelHeldUpDoesNotFollowItsSuccessors`.
- **Not chosen yet.** To guard local connections too. A tunnel looks like one program with a pool of connections, so each such program would get refusals that version 7 never gave it.
