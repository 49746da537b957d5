# FM6: a message behind a full socket was handed over after its expiry

State: fixed

**Found by** a model-run test of the clients, on real processes.

**How it showed.** A paused `qmesh listen` had a file in its socket. The next message came 8 s after its expiry, and another after its sender's host was revoked.

**Cause.** An update that the socket turned down was kept and offered again as it was. A gRPC exchange also queued four updates, and one update could hold a command behind a megabyte.

**Fix.** The deliveries of such an update go back to their queues, and are judged again at each offer. An exchange takes an update only when it has written the last. An update takes no more runs once it has 128 KiB.

**Test.** `TestMessageThatItsAgentCannotTakeYetStillExpiresAndIsWithheld`.

**Cost.** A plain `Receive` returns less at a time. What the socket has begun to take counts as handed over.
