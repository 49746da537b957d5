# KT1: the wide outside runs had been taken out of CI

State: partly fixed

Found by a model's reading of CI's history. Only 3 of 10 wide runs passed, so they were dropped, and nothing checked pruning, manifests, actuators or plain JSON from outside.

**Fix.** Seeds 1 and 2 run again, as races in the list of open bugs (since replaced by `ExpectFailure`). CI prints the checks that they break.

**What is left.** A wrong outcome, quarantine, message or order fails CI. Any other breach is printed and blocks nothing. They belong in `.ci/check-blackbox` once they pass every time.

Their first runs were on cores that other work shared. Both broke several timed checks, and also `full-lifetime`, for 2 and 29 of about 100,000 messages. That was not traced.

**Cost.** Two more runs in CI, each with 8 cores for up to 20 minutes. The product is unchanged.
