# PC3: the Python example dropped an order that was saved while a handover waited

State: fixed

Found by a model-run test of the clients, on real hosts. `qmesh verify` could not judge the tally for 3 s, and the breaker never opened.

**Cause.** The example asked once, and no second event comes.

**Fix.** It asks again until the motion expires, and holds older results back meanwhile. The API's manual tells other programs to do the same.

**Test.** The example now runs the actuator, which has `TestPromisesHoldAgainstAHostThatLies`.

**Wrong guess.** The first fix looked only for the exit status 2, and passed its test. The real case still failed: there `verify` exits with 3, and marks the outcome.

**Cost.** None.
