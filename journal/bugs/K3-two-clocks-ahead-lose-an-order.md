# K3: two clocks that are ahead from the start lose an order

State: fixed

Found by a model's reading of the reference, which called it a limit.

- **Cause.** An order that both clocks call expired is over for good, so that setting them back revives nothing ([FG18](FG18-slow-clock-revives.md)).
- **Why the actuator cannot fix it.** Two clocks that are put right read the same as two true ones that are set back, and then the order must not come.
- **Fix.** A host whose neighbours find it ahead asks the voters, and tells its agents by how much a third of them do. That counts only for an order's end by elapsed time, so nothing is obeyed while either clock calls it expired.
  If the answer comes after the order, its end is worked out again, and stays within its length from when it was seen.
- **Not chosen.** The neighbours' word alone. A time server that goes back reaches neighbours one by one, and would revive an order.
- **Cost.** Such a host asks every voter, up to once a minute, while an agent runs on it.
- **If both are put right before that,** the host asks the voters then. Each says for how long its clock has not been set. If over a third agree with the host, by clocks that are unset since the order's opening, that is its true age, and it comes.
  Clocks that go back together with the voters' still revive nothing. A voter counts from its last start.
- **Tests.** `TestOrderComesOnceBothClocksThatBeganAheadAreRight` and `TestShedComesOnceBothClocksThatBeganAheadAreRight` fail without the fix, as do the two in which the voters answer after the order. `TestClockIsCalledAheadOnlyByMoreVotersThanMayLie` is the host's part.
  `TestOrderComesOnceBothClocksAreRightThoughNoVoterHadToldTheTime`, `TestShedComesOnceBothClocksAreRightOnlyIfTheVotersBearItOut` and `TestVotersTellAClockThatWasPutRightFromOneThatWasSetBackWithTheirs` show the second part.
