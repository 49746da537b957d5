# K40: a failing build with no way back

State: limit

Known issue (Recovering and upgrading): After a switch that cannot be undone a host keeps starting a build that fails, until it is given a mended release.

Found by reading the manual.

- **Why it stays.** The old build cannot read what the new one may have stored, and the signers have agreed to that. A build that votes, but is wrong in another way, looks like a sound one to the host.
- **The way out** needs no running mesh since [XU2](XU2-mended-release-cannot-be-installed.md), whose test covers it.
- **Two runs.** In one the build dies before it stores anything. In the other it has stored a vote in the new format first. The launcher reads neither store, and sees the same deaths. Going back suits the first, and could make the second vote twice.
- **Tests.** `TestBuildThatKeepsDyingIsGivenUpAfterASwitchThatCannotBeUndone` is the expected failure.
