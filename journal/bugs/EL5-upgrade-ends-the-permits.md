# EL5: a gateway's upgrade from version 5 ends its permits

State: open

Known issue (Recovering and upgrading): A breaker that is shed when its gateway moves on from version 5 must be closed by hand. Move gateways on while nothing is shed.

Found by [the test of the switch](../upgrade-test.md), with an order running.

**Cause.** A permit holds over a restart only with a stamp which shows that the state is no old copy. Version 5 wrote none.

**Why it stays.** Version 5 also kept permits that a crew's switching should have ended, and its state does not tell those from sound ones. So the gateway holds the close back, and pages. No other way was tried.

**Tests.** `TestPermitOfVersion5OutlastsTheUpgrade` is an expected failure, and `TestStampedPermitOutlastsARestart` its control.
