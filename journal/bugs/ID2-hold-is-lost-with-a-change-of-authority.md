# ID2: a reserve that was open by name closed after a change of authority

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** A new table moved its row, and the next sag closed it.
- **Cause.** A gateway read only the board of the row's present authority.
- **Fix.** That board inherits the marks, also for a renamed row. `close` and `--include` there end them.
- **Test.** `TestBreakerThatIsOpenByNameStaysSoInAnotherAuthorityUntilItIsClosedThere`, `TestMarksFollowARenamedFeederAndADeletedOneStaysInView`.
- **Cost and notes.** The old board keeps its mark, so a row that moves back is held or spared again. [ID2b](ID2b-moved-hold-is-lost-with-the-state.md) is left.
