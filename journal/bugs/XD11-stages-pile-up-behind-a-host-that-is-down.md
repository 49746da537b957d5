# XD11: stages piled up behind a host that was down

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Restore 32 MW in stages of 10, while their substation's host is down for 45 s.
- **How it showed.** 32 MW close together.
- **Cause.** A stage's pause ran from the release, whether or not anything had closed.
- **Fix.** A feeder is released only while its closer reports. The pause runs from the close, or from the last moment at which one could come.
- **Cost.** A stage that is missed holds up the next for 30 s more.
- **Tests.** `TestStagesDoNotPileUpBehindAGatewayThatIsAway`.
