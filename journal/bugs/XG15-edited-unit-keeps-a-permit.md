# XG15: a permit outlasted an edit of its contact's device

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A wrong `unit` had shown a neighbour's contact. It was put right, and the restore closed a crew's breaker.
- **Cause.** The state had the device's name, and not where that led.
- **Fix.** It also has all that decides what the contact, the counter and the lockout read. That is a new field, so an upgrade ends no permit by it. Version 5's end [for another reason](../upgrade-test.md#a-fleet-of-version-5).
- **Cost.** One field in the state, which version 5 passes over.
- **Tests.** `TestEditOfAnyInputOfABreakerEndsItsPermit`. The case `edit-of-the-contacts-unit-keeps-the-permit` passes.
