# IV3: a feeder that was open by name read 0 MW, with no time

State: fixed

Found by a model-run test of the console.

- **How it showed.** "Opened, 0 MW".
- **Cause.** Only an order's turn had a load and a date.
- **Fix.** It shows its load before the trip and the directive's date, and the heading has their sum.
- **Test.** `TestFeederThatIsOpenByNameShowsItsLoadAndItsTimeAlsoOnceItIsSilent`.
- **Cost and notes.** After its gateway restarts, the load is the table's.
