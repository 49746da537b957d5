# ES2: one old stuck trip halved a later order in a sag

State: fixed

Found by a model-run test of the fixes to switching, on real hosts.

- **How it showed.** A trip had once been withdrawn. A sag later shed that feeder, and an order at its limit of 12 MW opened 6.
- **Cause.** Since the fix of [K9](K9-blocked-closes-pass-the-limit.md) the feeder counted until its release, and the desk released none that had a permit.
- **Fix.** It also releases one that another shed keeps open, which closes nothing. In a sag that is held, and the order then has the sag's room.
- **Test.** `TestUnreleasedFeederThatASagHasShedTakesNoRoomFromAnOrder`.
