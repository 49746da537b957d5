# FM10: `consumed` receipts stopped after 8,192 expiries

State: fixed

The account is in [FM4](FM4-confirmed-messages-undeliverable.md). The test is `TestConsumedReceiptsComeHoweverManyMessagesExpiredBetween`.

**Cost.** None beyond that of FM4.
