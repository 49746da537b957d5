# BG3: a meter's events withdrew every close

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A DNP3 meter sent ten events a second. Over 50 selects went out, and no operate.
- **Cause.** Each event put the meter in doubt until the next poll, and none comes between a select and its operate. Version 5 did not have this fault.
- **Fix.** An event holds a close back only if it is flagged, is not valid, or asks for a shed.
- **Tests.** `TestMetersEventWithdrawsACloseOnlyIfItMayShowASag`. The case on real hosts passes.
