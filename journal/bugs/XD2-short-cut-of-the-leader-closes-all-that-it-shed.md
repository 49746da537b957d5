# XD2: a short cut of the leader closed all that it had shed

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** Shed 24 MW, with no feeder spare. Cut the leader off for 12 s, from between the trip and its report.
- **How it showed.** All 24 MW close unstaged once the links are back. 40 s later nothing is off. Cuts of 9.5 to 25 s did the same.
- **Cause.** The desk called trips failed from reports older than the trips. It planned their release while cut off, and sent that plan once the links were back.
- **Fix.** Only a report from after a trip's time calls it failed. A step that waits is planned again. One that withdraws trips closes nothing.
- **Cost.** A withdrawn trip that takes after all needs two more steps to close.
- **Tests.** `TestLeaderThatIsCutOffBeforeTheReportsCallsNoTripFailed`.
