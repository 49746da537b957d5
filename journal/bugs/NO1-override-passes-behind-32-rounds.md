# NO1: an old voter installed a forced handover over a tally that it held

State: fixed

Found by a model-run test of the operator's tools. The guard looked at 32 results, and `manifest install` had none. See [FH12](FH12-late-override-undoes-a-tally.md): an override no longer undoes such a tally.

**Cost.** None that is known.
