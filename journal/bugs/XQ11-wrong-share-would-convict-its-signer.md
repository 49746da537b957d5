# XQ11: a build that signs wrongly would convict its own host

State: fixed

Found by a model-run review of version 5, by reading. No build is known to sign wrongly.

- **Cause.** [Shares](../seat-keys.md) are made in the private memory of a library's point, and the compiler checks only its size. A false share in a ballot is a proof against its signer.
- **Fix.** Each start signs one share, verifies it with the other library, and halts if it is wrong.
- **Cost.** One pairing check for each start.
- **Tests.** `TestSelfCheckRefusesOnlyASuiteThatSignsWrongly`.
