# IG4: with no meter, the page for a reclosed feeder ended in mid-sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The page ended as the shed expired, at 48.8 Hz, and no shed followed.
- **Cause.** No meter was taken for no sag.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging). With no meter a sag lasts until a restore, if the file has one.
- **Test.** `TestWithNoMeterASagLastsUntilARestore`
