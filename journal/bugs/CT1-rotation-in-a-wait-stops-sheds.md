# CT1: no gateway shed in a wait whose manifest also replaced keys

State: fixed

Found by a model-run test of gateways during a handover, on real hosts.

- **How it showed.** A manifest gave two of four voters new keys, and added voters that were off. Nothing tripped in 40 s at 48.8 Hz.
- **Cause.** A tally was offered as unconfirmed only if its quorum's keys were still trusted.
- **Fix.** It is offered until a later term is seen to begin. The gateway's meter vouches for the shed, and not the keys.
- **Tests.** `TestReplacedKeysMakeNoOrderWhileAHandoverWaits`.
  On real hosts the three gateways on voting hosts now shed. The fourth does not, which is [FR3](FR3-rounds-of-a-wait-unreadable.md).
