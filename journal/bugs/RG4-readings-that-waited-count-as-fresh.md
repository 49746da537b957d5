# RG4: undated MQTT readings that had waited in a paused gateway counted as fresh

State: fixed

Found by reading, in a model-run test of the gateway.

**How it showed.** Gateways that were paused for 4 s proposed a shed on the last values of a meter that had died meanwhile.

**Cause.** A message was dated when it was read from the socket.

**Fix.** After a pause of over 1 s, messages are dated at its start until the broker has answered a request, which it does behind them.

**Test.** `TestReadingThatWaitedThroughAPauseIsAsOldAsThePause`, and `TestVigilBeginsBeforeTheFirstSubscription`.

**Cost.** After a long pause, an undated point is unusable until the first message that comes 0.2 s later.

**What is left.** A line from the broker that stalls is found by [pings](AC7-backlog-from-the-broker-passes-for-fresh.md). A delay before the broker is not, nor is a frozen meter, and no fix is possible.
A meter whose sag reaches the broker 20 s late gives the gateway the same bytes at the same times as a true sag 20 s later. A meter frozen at 50 Hz gives those of a steady grid. The second of each pair must be believed. Only `time_key` shows such a delay.
