# ZG6: a stop during a hung fsync ended all tripping, and not the process

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** Each fsync of a gateway hung, by injection, while its other calls returned. After SIGTERM it neither ended nor tripped in the next sag.
- **Cause.** The fix of [WG10](WG10-stop-on-a-hung-disk-ends-all-trips.md) tried the folder with a file that it never synced, so the system's cache answered.
- **Fix.** A stop also waits for a synced write of its own, and for the state's write that is under way.
- **Tests.** `TestGatewayStopsOnlyOnceADurableWriteHasEnded` and `TestGatewayThatIsStoppedDuringAHungWriteRunsUntilThatEnds`. No real stalled device was tried.
- **Cost.** A stop takes two more fsyncs.
- **Limit.** A disk can still begin to hang between that write and the last save.
