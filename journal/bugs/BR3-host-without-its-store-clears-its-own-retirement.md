# BR3: a host without its store clears its own retirement

State: fixed

Found by a model-run test of the clients' record, on real hosts.

- **How it showed.** A host held a queued message, and then ran with a read-only folder. `manifest clear` let it retire, and the receiver got neither the message nor a gap.
- **Cause.** It answered the inquiry from the empty stand-in, as in [XH2](XH2-archiver-ends-its-refill-on-the-word-of-one-with-no-store.md).
- **Fix.** It gives no answer, and so counts as down. To answer "I may hold more" would also have barred moving agents off a host whose disk is dead.
- **Cost.** Such a host must be mended or revoked.
- **Tests.** `TestHostWithNoStoreDoesNotSayThatItHoldsNoMessage`.
