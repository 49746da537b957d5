# GT9: after a way back, version 6 does not quarantine a forger of dockets

State: fixed

- **How it shows.** Version 6's code says "cannot judge" to 12 such proofs out of 12. By our reading its host then logs "a stored proof is damaged", keeps the row, and quarantines nobody. The next switch forward restores the quarantine.
- **Cause.** A docket is a new statement, and its two proofs are new kinds.
- **What does go back.** Version 6's code replayed 539 records of logs from the tests of packets that go ahead, with no fault, and accepted their 6 `forged-relay` proofs. No real host was taken back with any of these.
- **Fix.** [A way back to version 6 is refused](IO7-way-back-sheds-a-spared-feeder.md), whatever proofs a host holds, so no colluder can hold one up. Version 7 judges these proofs.
- **Tests.** `TestDraftRefusesASwitchToOrFromVersionSixByName`, `TestPublishRefusesASwitchToOrFromVersionSix`.
