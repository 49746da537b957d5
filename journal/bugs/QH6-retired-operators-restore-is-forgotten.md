# QH6: a new state forgets the restore of an operator who has since been retired

State: fixed

Found by a model-run test of the gateway's fixes.

**How it showed.** One operator had shed, and another restored. With the second retired, a new gateway held back each of the gateways' restores, and paged.

**Cause.** An old motion's agent was judged by the newest manifest.

**Fix.** An order that had expired by the newest manifest's date is judged by the manifest of its own time. One that is in force still goes by the newest, so a stolen host cannot speak for an operator that it once had.

**Test.** `TestOldMotionIsStillAnOperatorsAfterThatAgentIsRetired`.

**Cost.** A few old manifests are rebuilt for each old order. A restore that was still in force at the date of the retirement is still forgotten, and so is one whose agent `mesh.operators` no longer names. Gateways' restores then page until an operator restores.
