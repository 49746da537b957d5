# N2: a restored voter counted its own word, and said that it had copied its history

State: fixed

Found by a model-written review of version 4. The operator then restored the next disk, and a saved slot read `empty`.

**Cause.** The quorum that ended its comparison included itself.

**Fix.** It needs [its referees](../referees.md).

**Test.** `TestRestoredVoterLetsNoOtherDiskBeReplacedUntilItHasHeardItsReferees`.
