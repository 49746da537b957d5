# KT1: the wide outside runs had been taken out of CI

State: fixed

Found by a model's reading of CI's history. Only 3 of 10 wide runs passed, so they were dropped, and nothing checked pruning, manifests, actuators or plain JSON from outside.

**A first fix** ran seeds 1 and 2 as expected failures. Only a wrong outcome, quarantine, message or order failed CI: 18 of 72 checks.

**Cause.** Most breaches were of timed checks, on busy cores. The untimed `full-lifetime` broke too. In two runs it had 142 breaches, and each was a message that its host had refused at once, because the path was full.
The manual allows that when a host is short of processor time. The check had taken it for a message that was given up early.

**Fix.** Refusals have their own timed check, `taken`. Every untimed check of both wide runs blocks CI, and so does one that the run never put to the test. `.ci/run --idle` judges the timed ones. See [ci](../ci.md).

**Cost.** None to the product.
