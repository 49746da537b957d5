# BG11: a poll in the midst of a bounce ended the permit

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** With a DNP3 poll of 1 s, a contact that bounced for 40 ms now and then stayed open. The gateway paged.
- **Cause.** The rest of the bounce came with the next poll, and looked like a crew's switching.
- **Fix.** A poll that shows a contact to have moved is followed by another after 0.1 s. The first attempt [dated events by the device's clock](../patches/bounce-dated-by-the-device.patch), and failed since many events have no time.
- **Cost.** One more poll after each move, where polls are slower than the default.
- **Tests.** `TestPollThatShowsAMoveIsSoonFollowedByOneForTheRestOfItsBounce`. On real hosts all breakers were restored in each of 18 sags. It fails without the fix.
