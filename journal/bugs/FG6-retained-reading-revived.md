# FG6: three reconnections made a dead meter's retained value count

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** Resets 0.8 s apart made all gateways vote on a retained 49.3 Hz.
- **Cause.** The copy that each subscription gets went on with the last connection's run of messages.
- **Fix.** A lost connection ends the run.
- **Test.** `TestRetainedValueThatEachNewConnectionBringsNeverCounts`.
- **Cost.** A live meter that publishes only retained values counts from its third message after each new connection.
