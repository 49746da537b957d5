# IV5: an outage ended at the restore, though its feeder was held open by name

State: fixed

Found by a model-run test of the console.

- **How it showed.** `qmesh outages` had an end, and the feeder stayed off.
- **Cause.** The desk took the hold for another shed.
- **Fix.** The outage goes on until the close, and the row names the hold.
- **Test.** `TestOutageOfAShedFeederThatIsOpenedByNameOutlastsTheRestore`.
