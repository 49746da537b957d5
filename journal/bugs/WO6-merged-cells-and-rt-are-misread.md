# WO6: merged cells and "Delay (RT)" were misread in silence

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** Merged cells in the Authority column, with no role given, made voters into plain agents. A delay under "RT" was taken as one way.
- **Cause.** A spreadsheet saves a merged cell on its first row alone, and an empty authority is valid. "RT" was not among the words for a round trip.
- **Fix.** The inventory remarks on an empty authority under one that stands on a single row. "RT" is halved.
- **Test.** `TestMergedCellsOfAnAuthorityAreRemarkedOn`, and a heading in the topology's test of round trips.
- **Cost and notes.** The row is not refused, since the same bytes describe an agent that only sends messages.
