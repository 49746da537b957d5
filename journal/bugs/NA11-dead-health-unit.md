# NA11: a dead health display stopped a restore

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** The lockout was stale at each of the command's turns.
- **Cause.** A silent request held the link all the time.
- **Fix.** After each further silence the link is left to the sound points, for a second at most.
- **Test.** `TestUnitsThatAConverterAnswersForLeaveTheLinkToTheSoundOnes`.
- **Cost.** A point that comes back is found up to a second later.
