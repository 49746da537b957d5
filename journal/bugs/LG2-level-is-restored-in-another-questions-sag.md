# LG2: a level was put back in a sag of another question

State: fixed

Found by a model-run test of the connectors, on real hosts.

- **How it showed.** Hot oil had raised it. Its restore waited for that shed's expiry, and was written at 48.8 Hz.
- **Cause.** A level heeded only the meter of its own question.
- **Fix.** It heeds each question with `local = false`, as a breaker does. And with no meter, an automatic close waits while a newer shed of gateways is in force.
- **Test.** `TestRestoreOfALocalCauseWaitsThroughASagOfTheGrid`
