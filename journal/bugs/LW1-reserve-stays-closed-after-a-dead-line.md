# LW1: a reserve stayed closed after a dead line

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** Its RTU was out of reach while the restore was in force, and nobody asked again.
- **Cause.** With the pleas went the repeat of an order that had expired unfinished. Sheds are now repeated anyway, but a restore that opens is not.
- **Fix.** Its gateway proposes such a restore again.
- **Test.** `TestRestoreThatADeadLineHasKeptFromAReserveIsProposedAgain`
