# K40: a failing build with no way back

State: limit

Known issue (Recovering and upgrading): After a switch that cannot be undone a host keeps starting a build that fails, until it is given a mended release.

Found by reading the manual.

- **Why it stays.** The old build cannot read what the new one may have stored, and the signers have agreed to that. A build that votes, but is wrong in another way, looks like a sound one to the host.
- **The way out** needs no running mesh since [XU2](XU2-mended-release-cannot-be-installed.md), whose test covers it.
