# TG1: a gateway with a new state paged for an operator's close that a later shed had undone

State: fixed

Found by reading, in a model-run review of the gateway.

**How it showed.** In a test on a made-up clock. An operator had closed 20 minutes before the start, and gateways had shed since. The close was called `missed`. It takes a cap on validity of less than an hour.

**Cause.** Of the rounds from before that cap, a new state took only the orders by hand. An output is watched for an hour after its order's expiry.

**Fix.** It also takes the gateways' proposals of the last two hours.

**Test.** Its test went with the reading of all history, which permits replace. The nearest is `TestNoOldOrderPassesForANewOne`.

**Cost.** None.
