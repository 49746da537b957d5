# QB13: a standby that was down for one order lowered an operator's amount

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The writer had sent 60 over MQTT. The standby took over, and sent the next proposal of 30.
- **Cause.** It took an order that it had not begun for one that was never written.
- **Fix.** An order may have been written if another gateway was the writer then, or the machine's memory has it as sent.
- **Test.** `TestProposalLowersNoAmountThatAnotherGatewayWroteWhileThisOneWasDown`.
- **Cost.** If the writer missed the larger order too, the smaller is held back, and pages.
