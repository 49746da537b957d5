# CG12: a close waited in the broker

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A device with a lasting session lost its link. The close reached it 10 s after the crew had set the lockout.
- **Cause.** The broker kept a close for as long as its order lasted.
- **Fix.** It keeps a close, and any pulse of a toggling coil, for 2 s.
- **Cost.** A device that is away for longer misses it, and the gateway pages.
- **Tests.** `TestBrokerKeepsATripWhileItsOrderLastsAndACloseForTwoSeconds`.
