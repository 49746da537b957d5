# ES4: another authority's local shed was closed by name

State: fixed

Found by a model-run test of the fixes to switching, on real hosts.

- **How it showed.** A hot transformer's breaker closed, if its shed had come from one of `other_authorities`.
- **Cause.** The fix of [EG7](EG7-close-by-name-passes-a-local-shed.md) looked only at the orders of the gateway's own authority.
- **Fix.** It looks at all that the gateway obeys.
- **Test.** `TestCloseByNameWaitsForALocalRestoreOfAnyAuthorityIfTheFileHasOne`.
