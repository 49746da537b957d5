# FD12: a host that got a second address did not listen there

State: fixed

Found by a model-run test of the store, on real hosts. It logged "address already in use", and never tried again.

**Cause.** It opened the port on every interface while it still had it open on one.

**Fix.** If the port is in use it closes its own first. If that fails too, it goes back to the old address, says so in `status`, and tries every 10 s.

**Test.** `TestAHostThatGetsASecondAddressListensOnEveryInterface`.

**Cost.** The listener is closed for a moment.
