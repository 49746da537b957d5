# QH6: a new state forgets the restore of an operator who has since been retired

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** One operator had shed, and another restored. With the second retired, a new gateway held back each of the gateways' restores, and paged.

**Cause.** An old motion's agent was judged by the newest manifest.

**Fix.** It is also judged by the newest manifest that had been issued at its opening. The voters sign that date, so a stolen host cannot speak for an operator that it once had.

**Failed attempt.** To go by the order's expiry. The first script retires the operator while its restore is still in force, and within the second to which a manifest's date is cut.

**Test.** `TestOldMotionIsStillAnOperatorsAfterThatAgentIsRetired`.

**Cost.** A few old manifests are rebuilt for each old order. An operator's order that is in force at its retirement stays an operator's. A new state still forgets a restore from between the drafting and the publishing of the retirement, or whose agent `mesh.operators` no longer names. Gateways' restores then page until an operator restores.
