# CG13: a column of Modbus units was dropped, and the hospital shed

State: fixed

Found by a model-run test of a dispatcher's and a crew's work, on real hosts.

- **How it showed.** `draft` only remarked on "Modbus unit" and "Slave ID", so trips went to unit 1.
- **Cause.** Of the columns that address a device, only a port was guarded.
- **Fix.** Such headings are refused. So are three more sheets that had passed: crossed DNP3 closes, a stage of 0, and the groups "1" and "01". A limit of `12,5` without quotes was refused already.
- **Cost.** Crossed Modbus coils cannot be told from a sheet.
- **Tests.** `TestSheetThatWouldSwitchAnotherFeederOrNoneIsRefused`.
