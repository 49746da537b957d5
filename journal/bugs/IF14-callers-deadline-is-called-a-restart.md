# IF14: a caller's own deadline was called a restart

State: fixed

Found by a model-run test with other people's clients. One error stood for every end of a call's context.

**Fix.** The words name the deadline, and a `Receive` gets `deadline_exceeded`. Other calls keep `unavailable`, since programs take any other code to mean that nothing was done.

**Test.** `TestReceiveThatOutlastsItsOwnDeadlineIsToldSo`.
