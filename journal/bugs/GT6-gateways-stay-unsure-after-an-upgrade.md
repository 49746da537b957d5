# GT6: gateways stayed unsure of the directives after an upgrade

State: fixed

- **How it showed.** In a switch from version 5 with a pruned history, the new gateways held back every close.
- **Cause.** They waited for a recap. The desk gave none, since it took its memory for an earlier release's only if that had a key of version 6. A desk that could not finish reading the history also refused a person's resume for good.
- **Fix.** Any memory without a board is an earlier release's, and such a desk gives its recap at once. Any desk takes a resume five minutes after its start.
- **Tests.** `TestUpgradedDeskTellsGatewaysThatNothingStandsHoweverMuchIsPrunedOrUnread`.
