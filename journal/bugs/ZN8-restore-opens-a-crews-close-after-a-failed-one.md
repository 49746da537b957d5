# ZN8: a restore opened a reserve that a crew had closed after the sag's close had failed

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 4401530.

- **Cause.** Any close within 10 s of the command was put down to it.
- **Fix.** If a reading has shown that the command did not work within `confirm_within`, who has closed it is in doubt, as it is for a permit.
- **Test.** `TestRestoreLeavesAReserveThatACrewHasClosedAfterTheSagsCloseHadFailed` fails without it.
- **Cost.** A reserve that is slower than its `confirm_within` stays closed after the sag, and pages.
