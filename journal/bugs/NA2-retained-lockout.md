# NA2: a lockout that came with the retain flag was ignored

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** The breaker was closed on the older 0.
- **Cause.** An untrusted message was dropped, and the reading that it contradicted stayed.
- **Fix.** A retained value that differs voids the reading. One that is dated ahead voids it as a lockout.
- **Test.** `TestLockoutThatAnUntrustedMessageContradictsCannotBeRead`.
- **Cost.** None that is known.
