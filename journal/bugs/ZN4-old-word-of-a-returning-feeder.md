# ZN4: a feeder that came back from another authority was shown as it had stood when it left

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 3301249.

- **How it showed.** A table gave the tie to another authority, where it was closed by name. A later one gave it back, and a screen with no concern called it `out`.
- **Cause.** The desk kept its last word of that feeder, and the gateway's newer reports did not replace it.
- **Fix.** They do. Once a gateway has no feeder left in the table, all its reports are dropped.
- **Test.** `TestScreenHasNoOldWordOfAFeederThatHasComeBackFromAnotherAuthority` fails without it.
