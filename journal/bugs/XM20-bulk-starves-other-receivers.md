# XM20: bulk for one receiver kept a Go sender's other messages from its host

State: fixed

Found by a model-run reading of version 5, and shown by a unit test only.

- **How it shows.** On a thin line to the host, a command waits behind all that is due for another receiver, and can expire there.
- **Cause.** Each request began with the same receiver, until that had nothing due.
- **Fix.** A receiver that has filled a request goes last.
- **Tests.** `TestBulkForOneReceiverHoldsUpAnotherForOneRequestAtMost`.
