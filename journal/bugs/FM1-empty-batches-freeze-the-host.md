# FM1: empty batches on `Exchange` froze the whole host

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** An agent wrote a few batches without payloads on gRPC `Exchange` and hung up. The host then answered nothing, relayed nothing and ignored SIGTERM.

**Cause.** The loop put the exchange's greeting into a channel of four places, and took that for empty. The exchange's reader needs no loop to refuse a bad batch, and had filled it first.

**Fix.** Only the loop writes to that channel, and only when it has room. Refusals go to the writer by a channel of their own. We read every other use of a channel or a lock on the loop. One more could block: `await`, if an answer came twice. It now drops the second.

**Test.** `TestRefusedBatchesOfAnExchangeDoNotHoldUpTheLoop`.

**Cost.** A gRPC exchange has one request and one update under way, where it had four of each.
