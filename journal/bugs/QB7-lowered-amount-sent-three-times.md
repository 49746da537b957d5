# QB7: an order that lowers an amount was sent three times onto a fault

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The feeders tripped again at once, so the `confirm` point kept the higher amount.
- **Cause.** The rule of [PF3](PF3-close-sent-three-times.md) looked at the row, and not at what the output has.
- **Fix.** It looks at both, as the other guards do.
- **Test.** `TestAmountIsLoweredOnceThoughItsFeedersTripAgain`.
- **Cost.** A lower amount that the device answers and ignores pages, and needs a new order.
