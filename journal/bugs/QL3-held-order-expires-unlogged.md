# QL3: a close that expired while it was held back was not logged as unfinished

State: fixed

Found by a model's rerun of an earlier bug's script, on the real programs. The device was out of reach, and the last attempt ended while it asked for newer orders. The alarm was raised, as `held_back`.

**Cause.** The expiry was logged only under the alarm `missed`.

**Fix.** It is logged for an order that waits, too.

**Test.** `TestCloseThatExpiresWhileItWaitsIsLoggedAsUnfinished`.

**Cost.** None.
