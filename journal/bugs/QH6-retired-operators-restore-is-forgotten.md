# QH6: a new state forgets the restore of an operator who has since been retired

State: open

Found by a model-run test of the gateway's fixes.

**How it showed.** One operator had shed, and another restored. With the second retired, a new gateway held back each of the gateways' restores, and paged.

**Cause.** An old motion's agent is judged by the newest manifest.

**Not tried.** A fix. A motion does not say under which manifest it was proposed, and a stolen host must not speak for an operator that it once had. A restore by a present operator ends it.

**Test.** `TestOldMotionIsStillAnOperatorsAfterThatAgentIsRetired`, an expected failure.
