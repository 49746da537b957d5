# LN4: a wrong clock cut the pause between two stages short

State: partly fixed

Known issue (other): A leap of the dispatcher's host's clock can shorten the pause between two stages by up to 6 s.

Found by the drawn nights, which join real desks and gateways.

- **How it showed.** All clocks jumped ahead, and the next stage closed 2 s after the last. A slow gateway did the same.
- **Cause.** The pause went by dates.
- **Fix.** A leap of the desk's clock counts as no time, and the pause runs from when the desk saw the close.
- **Test.** `TestNoWrongClockCutsThePauseBetweenTwoStagesShort`.
- **Cost and notes.** A leap of up to 6 s still shortens it by as much. `TestSmallLeapOfTheClockCutsNoPauseShort` is its expected failure.
