# GT9: after a way back, version 6 does not quarantine a forger of dockets

State: limit

Known issue (Recovering and upgrading): Version 6 cannot judge the `forged-bundle` proofs that this release makes, so it lets their culprits back in. Revoke those hosts before you go back.

- **How it shows.** Version 6's code says "cannot judge" to 12 such proofs out of 12. By our reading its host then logs "a stored proof is damaged", keeps the row, and quarantines nobody. The next switch forward restores the quarantine.
- **Cause.** A docket is a new statement, and its two proofs are new kinds.
- **What does go back.** Version 6's code replayed 539 records of logs from the tests of packets that go ahead, with no fault, and accepted their 6 `forged-relay` proofs. No real host was taken back with any of these.
- **Not built.** `publish` could refuse the way back while it holds such a proof. But nothing may hold that up, and each colluder could then do so by exposing itself. The freed host is one of the faults that a quorum bears, and version 6 convicts it if it forges again.
