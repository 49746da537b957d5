# ES3: a local shed with no restore could never be closed by name

State: fixed

Found by a model-run test of the fixes to switching, on real hosts.

- **How it showed.** The oil had cooled, and the close was held back.
- **Cause.** The fix of [EG7](EG7-close-by-name-passes-a-local-shed.md) waited for a restore that the file did not have.
- **Fix.** With no such restore, the person who closes by name decides.
- **Test.** `TestCloseByNameWaitsForALocalRestoreOfAnyAuthorityIfTheFileHasOne`.
