# XM21: a share of connections that was used up ended a Mail for good

State: fixed

Found by a model-run reading of version 5, and shown against a mock only.

- **How it shows.** Half-open connections hold an agent's share after an outage. Its `Mail` connects again, is refused, and ends.
- **Cause.** Only a refusal within a pipe was marked as passing, and not one of its opening.
- **Fix.** The library tries again after `resource_exhausted` there.
- **Tests.** `TestPipeThatIsRefusedForWantOfRoomIsTriedAgain`.
