# QB2: a close that gateways propose was sent onto a fault every 5 s

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** Protection tripped a reserve feeder after each close. Gateways proposed again, and closed it 7 times in one event.
- **Cause.** A `mismatched` row called for a new proposal whatever its direction, and that began afresh.
- **Fix.** One rule, `mayHaveClosed`, bars a second command, a second proposal, and a fresh start within the event.
- **Test.** `TestReserveFeederIsClosedOnceInAnEventWithNoPermit`, `TestCloseWaitsForItsDeviceItsDiskItsPositionAndTheAuthorities`.
- **Cost.** Such a breaker pages until the next event, or an order by hand.
