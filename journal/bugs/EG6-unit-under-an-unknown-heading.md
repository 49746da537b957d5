# EG6: a Modbus unit under an unknown heading was dropped, and the hospital shed

State: fixed

Found by a model-run test of switching and dispatching, on real hosts.

- **How it showed.** `draft` only remarked on "Modbus device ID", and took "RTU #" for a name. Trips went to unit 1.
- **Cause.** The fix of [CG13](CG13-unit-column-is-dropped.md) was a list of headings.
- **Fix.** A Modbus row with no unit is refused if its device's cell, or one that is not read, holds a whole number up to 255.
- **Cost.** A sheet with such a column, as of row numbers, needs a column `Unit`.
- **Test.** `TestNumberThatMayBeAModbusUnitIsRefusedUnderAnyHeading`.
