# ZG1: a breaker that was open by name closed once its whole substation had moved to another authority

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** The gateway still had its old file, and did not say that it differed. A sag in the old authority closed the tie.
- **Cause.** The fix of WG3 let a row in any authority count as the gateway's, also in one that its file does not name.
- **Fix.** Only a row in an authority of the file counts. Without one the breaker differs, and is only shed.
- **Test.** The story `south` of `TestGatewayThatHasLostItsLastRowStillShedsAndClosesNothing` fails without it.
