# QG6: ditto marks still dropped a row, if rows left out their last cells

State: fixed

Found by a model-run test of the fixes to the operator's tools, on real hosts.

**How it showed.** A voter was left out of the draft, with no remark.

**Cause.** The fix of [QC10](QC10-ditto-marks-drop-rows.md) wanted a whole row's separators between the marks.

**Fix.** Any cell of several lines that ends with the separator is refused.

**Test.** `TestABadInventoryIsRefusedWithItsLineAndCause`.

**Cost.** A true note of several lines may not end so.
