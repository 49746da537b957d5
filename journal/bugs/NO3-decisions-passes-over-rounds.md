# NO3: three more ways in which `decisions` exited 0 with rounds missing

State: fixed

Found by a model-run test of the operator's tools. [FH15](FH15-decisions-exits-0-with-rounds-missing.md) has the cause, the fix and the test.

**Cost.** None that is known.
