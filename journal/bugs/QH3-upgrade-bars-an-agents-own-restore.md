# QH3: after the upgrade an agent could not restore its own shed

State: fixed

Found by a model's reading of the gateway's fixes, and shown in a test. Its script did not show it on the real programs.

**How it showed.** It had shed by hand under version 3, and also votes. Its restore was held back.

**Cause.** Version 3 did not keep who had ordered, and nobody matched nobody.

**Fix.** Any order by hand may undo a shed whose proposer is not known.

**Test.** Its test went with closing by hand by other agents than operators. `TestStateOfVersion3KeepsAnOperatorsShed` has what is left.

**Cost.** Such a shed lacks the guard of [NA10](NA10-any-proposer-is-an-operator.md), as it did in version 3.
