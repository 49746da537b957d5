# PF5: an order with no row at a gateway left a false page

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** The gateway had only the trip coil. A crew closed the breaker on an order, and it was `mismatched`.
- **Cause.** An order that wrote nothing here ended no watch.
- **Fix.** Another option of the question, or its only restore, ends the watch of an output that has taken, if the file has no row that undoes it.
- **Test.** `TestBreakerThatOthersCloseOnAnOrderPagesNobody`.
- **Cost.** If that order was meant for another breaker, this one is no longer watched. With several restores the gateway cannot tell, and pages.
