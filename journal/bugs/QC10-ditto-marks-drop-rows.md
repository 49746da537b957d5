# QC10: ditto marks in a CSV file dropped every second row

State: fixed

Found by a model-run test of the operator's tools.

**How it showed.** Two rows had `"` as their note. The second row's voter was left out of the draft, with no remark.

**Cause.** CSV reads the two marks as quotes round all that lies between.

**Fix.** A cell that has the shape of such a join is refused, with its line.

**Test.** `TestABadInventoryIsRefusedWithItsLineAndCause`.

**Cost.** None.
