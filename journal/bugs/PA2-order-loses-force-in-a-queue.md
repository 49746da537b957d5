# PA2: an order lost its force when a queued term began and another still waited

State: limit

Known issue (Changing the network): Gateways get no orders, and page, while a handover waits, if a third of the new voters are newcomers.

Found by a model-run check of clients' records under changing manifests. Hosts called the tally `unconfirmed`, and the new voters could not read it.

**Cause.** The rule of [FR1](FR1-no-order-while-a-handover-waits.md) took a waiting term's records, and not its boundaries.

**Fix.** Both count on the same terms: a quorum has signed with keys that are still trusted, it is a quorum of each later electorate, and no later term has been seen to begin. Such boundaries can vouch for a record, and never refuse one.

**Test.** `TestOrderStaysInForceWhenAQueuedTermBeginsAndAnotherWaits`.

**Cost.** None.

**What is left.** If those who stay are no quorum of the last electorate, the order is `unconfirmed` until the queue has passed, and gateways page. The first fix covered that case, and
[KW11](KW11-forged-round-in-a-wait.md) shows why it cannot be: a thief of the former voters could give the same bytes. Hosts outside the first term may still not read its tally until the queue has passed: that is [FR3](FR3-rounds-of-a-wait-unreadable.md).

**Tried again.** See [waits-of-terms.md](../waits-of-terms.md).

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.
