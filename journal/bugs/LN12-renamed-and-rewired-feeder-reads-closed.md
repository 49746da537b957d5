# LN12: a shed feeder that was renamed and rewired was taken for closed

State: fixed

Found by [the drawn nights](../switching-nights.md).

- **How it showed.** An order had 18 MW off. A table renamed one of its feeders, and the next moved that one's contact. The old point read closed, so another feeder was opened. The screen showed 18 MW and no concern, with 24 MW off.
- **Cause.** A breaker gives no position if it differs from its row, and rows are found by name. Under its old name it had no row, so its contact still counted.
- **Fix.** It gives none either if a row of another name has its trip, and another contact. If no row has its trip or its contact, it gives none while the file lacks any later row, which may be its own.
- **Test.** `TestShedFeederThatIsRenamedAndRewiredIsNotTakenForClosed`, `TestShedFeederWhoseNameTripAndContactAllChangeIsNotTakenForClosed`.
- **Wrong guess.** The first fix looked among the row's namesakes, which are known by their contact.
- **Cost.** If one feeder of a gateway leaves the table and another comes, the first reads `silent` until the file is deployed. The table cannot tell that from a change of all three.
- **Tried.** No position for any breaker without a row. A sag's trip of one that was merely renamed then pages.
