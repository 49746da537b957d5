# KN16: a relay that drops only replies is never confirmed

State: open

Known issue (other): A relay that passes test packets and drops only voters' replies, or that pleads overload or lagging links, is listed as a suspect but never confirmed, so it raises no page.

Found by [the trials of the list](../suspects.md).

- **Cause.** A relay can tell a test packet from a reply by its port, and only failed tests confirm.
- **Not tried.** Test packets that look like replies. Confirming on lost replies alone would confirm honest relays before a busy voter, as in [SU5](SU5-overloaded-mesh-lists-honest-suspects.md).
- **Test.** `TestRelayThatDropsOnlyRepliesIsConfirmed` is expected to fail.
