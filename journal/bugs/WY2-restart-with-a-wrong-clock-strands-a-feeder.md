# WY2: a restart of a gateway whose clock is fast strands what is shed

State: open

Known issue (breaker): A gateway whose clock is over 5 s fast leaves what is shed off after a restart, and pages. Correct the clock, and restore by hand.

Found by a model-run test of the fix of [IG5](IG5-fast-gateway-misses-a-shed-in-silence.md), on real hosts. Version 7 left that feeder off too, for other reasons.

- **How it showed.** A gateway was 10 s fast, and its clock never stepped. It shed, and was restarted. The restore was held back. With no restart it closed.
- **Cause.** A start goes by the machine's clock until the voters answer. `followClocks` takes the change to their time for a step back.
- **Test.** `TestGatewayWhoseClockIsALittleFastRestoresAfterARestart` is expected to fail. `TestGatewayWhoseClockIsALittleFastRestores` is its control.
- **Not tried.** To store the boot's date by both times, and compare like with like. The voters' clocks may have gone back while the gateway was down, so it must then close nothing until they have answered again.
  A clock that is slow should meet the same at the start itself, by reading.
