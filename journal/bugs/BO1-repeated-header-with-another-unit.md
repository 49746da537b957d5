# BO1: a repeated header with another unit was dropped

State: fixed

Found by a model-run test of the office's sheets.

- **How it showed.** Two lists were pasted into one sheet, in kW and in MW. 6 MW was read as 6 kW, and an order of 10 MW shed 60.
- **Cause.** Only the names of the headings were compared.
- **Fix.** A repeat with another unit is refused, in every kind of sheet. So is what else was lost with at most a remark: a row above the header, a heading with two units, columns such as `Do not shed`, `UF relay` and `Port`, a priority of `N/A`, one meter for two feeders, and `# 2 Harbour` in a topology with no header.
- **Cost.** Such sheets need an edit. A line above the header that shares no cell with any row still passes for a title.
- **Tests.** `TestNoRowColumnOrUnitIsLostInSilence`, `TestNoLinkOrUnitIsLostInSilence`.
