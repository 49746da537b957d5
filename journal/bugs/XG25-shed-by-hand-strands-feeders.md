# XG25: a smaller shed by hand left the gateways' feeders off

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Gateways had shed 60 and the control room 30. The feeder of stage 60 had no hold, and stayed off.
- **Cause.** No restore was proposed if the newest shed was by hand.
- **Fix.** One is, unless that shed covers all that gateways had ordered.
- **Cost.** The held feeders then page `held_back`, as at any such restore.
- **Tests.** `TestWhatGatewaysShedBeyondAnOrderByHandIsRestored`. The case `shed-by-hand-strands-feeders-with-no-hold` passes.
