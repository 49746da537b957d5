# FQ11: a replaced operator's key opened a breaker

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** A manifest that named the true one as its parent, and left its change of operators out, was taken.
- **Cause.** The actuator opened each chain from the identity, and only compared a hash.
- **Fix.** It opens the chain trusting the manifest that it has seen, so that one's operators must have signed the way on.
- **Test.** "a replaced operator signs no way on" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** The host must give the manifest that the actuator last saw.
