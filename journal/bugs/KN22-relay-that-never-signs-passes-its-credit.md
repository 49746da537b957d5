# KN22: a relay that never signs passes its credit

State: open

Known issue (other): A compromised relay that never signs can send more unsigned frames than it is allowed for a second, and messages beside it slow down. The cause is not known.

Found by a model-run reading of the journal and the code, in [the outside check of version 7](../outside-check-7.md).

- **How it shows.** In 6 of 100,000 schedules, a siege's relay sends more than 50 frames ahead in the one second that is checked, or too few parcels come. The test's three seeds have 53, 103 and 103 frames.
- **Where to look.** The credit in `mesh/relay/ahead.go`, and `neverSigned` in the schedules. In one seed the debt had just fallen low enough for one more burst, so the check may be at fault. Watch such a siege for 30 s.
- **Test.** `TestRelayThatNeverSignsStaysWithinItsCredit` is expected to fail, with seeds 41003882, 41027948 and 41031602. A change to the protocol may turn those aside.
