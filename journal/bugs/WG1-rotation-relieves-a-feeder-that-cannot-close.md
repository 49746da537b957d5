# WG1: a rotation relieved a feeder whose gateway's disk or meter had failed

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** The disk of a shed feeder's gateway filled, or its frequency meter died. The rotation opened another feeder for it, and 12 MW stayed off for an order of 6.
- **Cause.** Both bar every close. Neither was among the reasons that the gateway reports.
- **Fix.** They are, while the breaker is open, and so is an authority to which the gateway is `blind`. A meter counts once it is invalid or past its `max_age`, so one that reports seldom does not stop the rotation.
- **Test.** `TestShedFeederIsCalledUnclosableWhileItsGatewaysDiskOrMeterFails`.
- **Without the fix,** by a model-run second reading. The test fails with each reason taken out alone: a failed write, a hung one, the meter and `blind`.
- **Cost.** None.
