# GA9: a dispatcher's trip that was stopped, or waited, held up a sag's

State: fixed

Found by a model-run reading of the gateway, and shown on its bench. It takes a feeder that both orders and the automatic shed may open.

- **How it showed.** A breaker stuck or refused at a sag's first trip, and a step or `qmesh open` named it too. After a stand-down or an `--except`, neither trip was sent again. The gateway paged `missed`.
  So too behind a step at a gateway that was unsure, or lacked the voters' word. That step could also hold up a sag's first trip for 10 s, on a sound breaker.
- **Cause.** Of two trips the gateway chose the newer, and only then asked whether it might go. An `open` ended the sag's trip altogether. Version 6 chooses so too, and has the wait for the voters.
- **Fix.** It chooses one that is not locked, and of those one that needs nobody's word. A step that still waits makes way. An `open` ends only an earlier directive.
- **Test.** `TestDispatchersTripThatIsStoppedOrWaitsHoldsUpNoTripForASag`.
