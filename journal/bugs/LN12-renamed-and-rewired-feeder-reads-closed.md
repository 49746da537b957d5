# LN12: a shed feeder that was renamed and rewired was taken for closed

State: fixed

Found by [the drawn nights](../switching-nights.md).

- **How it showed.** An order had 18 MW off. A table renamed one of its feeders, and the next moved that one's contact. The old point read closed, so another feeder was opened. The screen showed 18 MW and no concern, with 24 MW off.
- **Cause.** A breaker gives no position if it differs from its row, and rows are found by name. Under its old name it had no row, so its contact still counted.
- **Fix.** It gives none either if a row of another name has its trip, and another contact.
- **Test.** `TestShedFeederThatIsRenamedAndRewiredIsNotTakenForClosed`.
- **Wrong guess.** The first fix looked among the row's namesakes, which are known by their contact.
- **Limit.** If the name, the trip and the contact all change, the table shows one feeder that has left and another that is new. The old contact is believed until the file is deployed.
