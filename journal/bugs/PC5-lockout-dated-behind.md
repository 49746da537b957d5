# PC5: a lockout that was dated behind was ignored

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A relay rebooted with its clock in 2000 and said six times that it was locked out. The breaker was closed on its older 0.
- **Cause.** Only a message that was dated ahead put the reading in doubt.
- **Fix.** Any message that gives another value does, until one with a newer date comes.
- **Test.** `TestLockoutThatAnUntrustedMessageContradictsCannotBeRead`, `TestOldValueThatANewConnectionBringsAgainClearsNoLockout`.
- **Cost.** After an old message that comes late, a restore waits for the relay's next.
