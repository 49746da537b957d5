# ID11: feeders that were closed in a stand-down still filled the limit

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** With nothing off, `open` was refused, and `shed` opened nothing.
- **Cause.** An order that a stand-down had ended took no step, so no word reached the voters.
- **Fix.** It still withdraws and carries words. It is renewed while the stand-down lasts and it has a feeder off.
- **Test.** `TestStandDownOfAnyLengthFreesTheLimitOfFeedersThatOthersClose`.
- **Cost and notes.** One round every 20 s. After a lapse it still takes a new order to free the limit.
