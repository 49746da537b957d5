# IO11: an order ran down to nothing beside gateways of version 6

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** A rotation of 12 MW had none off after a minute.
- **Cause.** Those gateways sign no word, so their feeders filled the limit.
- **Fix.** Orders pass over their feeders. A shed is refused by name while they are half or more. Their own count is deleted.
- **Test.** `TestRotationPassesOverAFewGatewaysOfVersion6`.
- **Cost and notes.** Refusing for one such gateway would let a liar stop all orders.
