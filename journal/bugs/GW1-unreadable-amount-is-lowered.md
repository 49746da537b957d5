# GW1: after a lost state, a proposal lowers an amount that cannot be read

State: open

Found by a model-made reading of the tests that the [redesign](../switching.md) deleted. Version 4 did not have it.

**Cause.** A file of an earlier version may write an amount with no read-back. A new state reads only recent orders, so it does not know that 60 has stood for a day, and the next sag's 30 puts load back.
Version 4 read all orders by hand, and so held back a new gateway's first shed instead: that was [QH5](QH5-new-gateway-holds-its-first-amount-back.md). Both give the gateway the same inputs. A read-back ends both.

**Test.** `TestProposalLowersNoUnreadableAmountWhenTheStateIsLost`, an expected failure.
