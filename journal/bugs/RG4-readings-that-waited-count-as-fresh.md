# RG4: undated MQTT readings that had waited in a paused gateway counted as fresh

State: fixed

Found by reading, in a model-run test of the gateway.

**How it showed.** Gateways that were paused for 4 s proposed a shed on the last values of a meter that had died meanwhile.

**Cause.** A message was dated when it was read from the socket.

**Fix.** After a pause of over 1 s, messages are dated at its start until the broker has answered a request, which it does behind them.

**Test.** `TestReadingThatWaitedThroughAPauseIsAsOldAsThePause`, and `TestVigilBeginsBeforeTheFirstSubscription`.

**Cost.** After a long pause, an undated point is unusable until the first message that comes 0.2 s later. A broker or a link that stalls can still deliver an old value as new. Only `time_key` shows that.
