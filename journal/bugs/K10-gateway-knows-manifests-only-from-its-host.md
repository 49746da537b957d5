# K10: a gateway knows manifests only from its host

State: open

Known issue (Switching): An intruder on a gateway's host can withhold an order, and can forge one with a quorum of former voters' keys.

Found by a model-run review of version 5's manual, journal and tests.

- **Cause.** All that a gateway hears comes through its host. A tally is signed, and that nothing newer exists is not.
- **The two runs.** An order is the newest. Or a newer order or manifest exists, and the host shows the same bytes as in the first run. The first must be obeyed, and the second not.
- **What no wait ends.** A gateway could demand the voters' signed word before each command. The host can withhold that too, and with a quorum of their old keys it can sign that word itself.
- **Tests.** `TestHostThatHidesANewerOrderLetsNoOlderOneStand` is expected to fail.

**Not yet tried.** A second reading names a further fix: to have the gateway check the voters' signed answer to its own nonce before a close. That would leave only withholding, and forgery with a quorum's old keys.
It needs a new signed statement, call and check, and adds a signature from each voter to each of [K2](K2-large-order-does-not-settle.md)'s questions.
