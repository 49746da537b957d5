# WG10: a stop on a hung disk ended all tripping, and not the process

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A gateway's file system was frozen, and it got SIGTERM, as at a restart. It neither ended nor tripped in the next sag.
- **Cause.** It stopped its work first, and then waited for its last write. No other process can take its place meanwhile.
- **Fix.** A stop begins only once the state's folder has answered. Until then the gateway trips and pages, and its log says why.
- **Test.** `TestGatewayThatIsStoppedWhileItsDiskHangsRunsUntilThatAnswers`.
- **Without the fix,** by a model-run second reading. The test hung, and it did not notice if `Serve` left the rule out. It now fails at once, and `TestServedGatewayDoesNotEndWhileItsDiskHangs` fails in both cases.
- **Cost.** A stop reads the state once more. A supervisor that loses patience and kills the process still ends its trips, and its heartbeat.
