# NA3: an operator's partial restore freed the rest for gateways

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A later proposal closed the other feeder.
- **Cause.** One flag stood for the whole subject.
- **Fix.** The plan notes who has shed each output.
- **Test.** `TestOperatorsPartialRestoreFreesNoOtherBreaker`.
- **Cost.** None that is known.
