# KL4: two honest hosts open one slot when a partition heals just as it begins

State: open

Known from [claims.md](../claims.md). Neither can know of the other, so no rule avoids it, and the round fails openly. `TestSlotIsSavedThoughItsClaimWasMadeBehindAPartitionThatLeftNoQuorum` shows a slot that is lost so. That account has the rules that were tried. The owed slot that an opener leaves unopened after a hidden claim was not tried.
