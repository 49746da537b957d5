# K8: a reserve is closed whoever opened it

State: limit

Known issue (Switching): Gateways close a reserve feeder in a sag, and the control room sets a level, even if a crew is at work there. Only the lockout guards it.

Found by a model's reading of the manual and the journal.

- **Cause.** A reserve is open at rest, so no shed can earn it a permit.
- **The two runs.** It stands open, unattended. Or it stands open with a crew at work, who have set no lockout. Every point reads the same. The first must close, and the second not.
- **Tests.** `TestReserveThatACrewWorksOnWithNoLockoutStaysOpen` is expected to fail.
