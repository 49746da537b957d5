# LC4: `GetReceipts` called a message queued on a new disk that had heard no neighbour

State: fixed

Found by a model-run test of the core, on real hosts.

- **How it showed.** `Send` had just refused to say so. A clean restart then made the message a gap.
- **Cause.** Only `Send` and sessions asked whether the host could vouch for that.
- **Fix.** `GetReceipts` leaves such a number out, so its agent keeps the message and sends it again.
- **Test.** `TestNewDiskCallsNoMessageQueuedUntilANeighbourHasNamedItsEarlierLives`
