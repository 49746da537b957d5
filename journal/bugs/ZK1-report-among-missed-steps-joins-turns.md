# ZK1: a dispatcher's host that had been down still booked a wrong share

State: fixed

Found by a model-run repeat of the case of [ID6](ID6-restarted-host-misjudges-turns.md), on a busy machine.

- **How it showed.** The host booked 68 s for a feeder that had been off for 30, and passed it over. Its record had one outage for two.
- **Cause.** A report came after the newest step, and before those between. It ended the remembered turn with a later turn's close. That turn was never booked again, since the steps from before the stop do not come twice. ID6's test gave them twice.
- **Fix.** For 10 s after a start such a report waits for the steps between, too. The memory stands in for the steps from before the stop.
- **Test.** `TestHostThatWasAwayEndsNoTurnByAReportThatComesAmongTheMissedSteps` fails without either part.
