# WG5: a half-dead DNP3 outstation held up its neighbour

State: partly fixed

Known issue (breaker): A DNP3 outstation that loses some of its answers, or gives them after its `timeout`, now and then holds up the others on its line for that long. A breaker that is shed just then trips late and earns no permit. It pages. Keep `timeout` at 1 s on a shared line.

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** Two outstations shared a line, with a `timeout` of 3 s. One lost its long answers, or gave all after 4 s. The other's trips came late, and earned no permit.
- **Cause.** The fix of [LG8](LG8-dead-outstation-held-up-its-neighbour.md) gave the whole timeout back at any sign of life, such as an answered hail.
- **Fix.** After a poll with no answer the next has 0.5 s, unless a late answer shows that more could help. After five whole timeouts in vain the outstation is polled only every 30 s. Its commands still go.

  | The sick one, on the fake clock | The sound one was held up for | And now is |
  | --- | --: | --: |
  | Answers only hails | 75% of the time | 0 |
  | Answers after 4 s | 74% | 10 to 14% |

- **Tests.** `TestOutstationThatAnswersOnlyHailsHoldsUpNoOther`, `TestOutstationThatAnswersAfterItsTimeoutSeldomHoldsUpAnother`.
- **Without the fix,** by a model-run second reading. The first test fails without the brief poll, and the second without the pause of 30 s.
- **Cost.** One that has answered too late is read again up to 30 s after it mends. The fix also caused [ZG4](ZG4-slow-outstations-jam-each-other.md).
- **What is left.** The tries themselves, as in [IF3](IF3-dead-unit-behind-a-slow-converter.md), and the first lost answer after each that came. `TestOutstationThatAnswersAfterItsTimeoutHoldsUpNoOther` is expected to fail.
- **What failed.** Two or three timeouts in vain, and brief hails between the rare tries. An outstation that takes 2.5 s had a backlog by then, and was not found again in time.
- **Not tried.** To time each late answer by its number, and wait only as long as that.
