# CS10: screens missed a second trip, and misread a standby

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Protection tripped a feeder 12 s after its close, while `restore` still ran. It exited 0 | [CG11](CG11-restored-feeder-trips-again-unsaid.md) watched only for 10 s | The desk also watches for as long as the order's stages go on |
| That attention ended when the gateway restarted | It rested on the date of the move, which a restart loses | The desk stores a mark until it sees the feeder closed |
| A feeder that a standby had truly tripped read "would be out" | The first gateway only watched, and its word came first | A gateway that switches and reads it open comes before one that watches |
| With the first gateway dead, the standby blamed the voters | Its trip counted as waiting in line, though a standby sends none for a step | The standby says whom it was left to, and the desk names the silent gateway |

- **Cost.** A crew that opens a restored feeder during the stages raises the attention too. A dispatcher's host that first hears of the feeder after its gateway's restart has no date, and shows it as `out`.
- **Tests.** `TestFeederThatOpensAgainWhileStagesGoOnNeedsAttentionUntilItIsClosed`, `TestTrueTripOfAStandbyIsNotShownAsPretended`, `TestTripThatADeadGatewayHasMissedNamesThatGateway` and `TestStandbyTripsForNoStepSinceNoneCouldCloseAgain`.
