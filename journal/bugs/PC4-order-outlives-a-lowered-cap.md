# PC4: a gateway closed a breaker on an order that a lowered cap had expired

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** The RTU came back 6 s after `qmesh verify` called the order expired, and got the close.
- **Cause.** An order's expiry was worked out once, by the manifests of that moment.
- **Fix.** The actuator asks the newest manifest each time, and the gateway asks it before each command. That covers a lowered cap, a retirement and an override.
- **Test.** `TestTripEndsWithItsOrder`, `TestOrderThatExpiredWhileTheGatewayWasDownIsMissed`, and "a manifest that lowers the cap" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** None. An action that is already running keeps the time that it was given.
