# QH4: the upgrade revived an operator's shed that had been restored

State: fixed

Found by a model's reading of the gateway's fixes, and shown in a test. Its script did not show it on the real programs.

**How it showed.** Gateways' restores were held back from then on.

**Cause.** Version 3 kept only each output's last order. A trip coil still had the shed, and the close coil a later restore by gateways.

**Fix.** An old order by hand bars nothing if the file says that it no longer did.

**Test.** `TestStateOfVersion3KeepsAnOperatorsShed`, `TestStateOfTheLastReleaseKeepsItsHoldItsAmountAndItsCoil`.

**Cost.** None.
