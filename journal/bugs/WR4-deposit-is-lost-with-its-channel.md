# WR4: a deposit was sent once, and was lost with its channel

State: fixed

Found by a model-run check of clients' records, on real hosts.

- **How it showed.** The manifest that moved a receiver also rotated its old host's key. The sender's host lost its disk 8 s later, and all its acknowledged messages became gaps.
- **Cause.** The [deposit](TA2-receiver-moves-and-a-disk-is-lost.md) waited in a channel, which any restart of either host empties.
- **Fix.** The sender's host stores which host was left, and how far that had each session. A second after each new channel to it, it deposits again if the new host still lacks those messages. The old host gets no later payload.
- **Test.** `TestDepositThatIsLostWithItsChannelIsMadeAgain` failed before, for a restart of either host.
- **Cost.** While the new host is away, each such channel carries the backlog once more.
