# A second reading of the gateway's changed tests

A model-run reader who wrote none of these changes read the lines that version 7 takes out of the tests of the gateway, the desk and `client/actuator`, and then the tests that replace them.

| Change | Verdict |
| --- | --- |
| For [JG1](bugs/JG1-drawn-closes-against-a-step.md), the desk's mock gateway goes by the step that first released a feeder | Stands. A test of the real gateway shows the same rule |
| The expected failures of K9, K10 and EY1 became assertions, and the excuse for a refused step after a sag went | Stricter |
| K5's two tests became `TestCopyOfAFileOnAnotherMachineSendsNoSecondClose` | As strict for a copy under another agent. Two machines under one agent's name are not among its cases |
| K6's expected failure wanted no close after one hold of five | **Changed.** That holds for a file without `mesh.relies_on_voters`. With the key the test wants the close, and the bench's files have the key. [K6](bugs/K6-gateway-with-no-meter-sees-no-sag.md) says why no gateway can do both |
| BS1's expected failure wanted a restore beside a dead oil sensor | **Changed.** For a question that does not say whether it is local, the test now wants the restore held and the file refused. The cure is a key in the file |
| GW6's expected failure wanted no close for a breaker with no counter | As strict for a file that names none. With `operations = "none"` the close is sent, on the engineer's word |
| The tests of a coil that both trips and closes went, with BS3's and BS4's | The feature went. One test wants such a coil left alone, the rest shed, and a page. That breaker is no longer shed |
| GV1's expected failure went | The gateway no longer runs such rows, and the converter refuses to guess at them |
| A thief in a sag stays within the limit, not twice it | Stricter |
| The tests of a withdrawn feeder, of a stuck breaker that fills the limit, and of a gateway that calls all feeders unreleased | Each has a successor with the same story in `words_test.go` or `count_test.go` |

## Trials

- `TestDrawnWatchesOfAControlRoomKeepToTheManual` draws a control room's commands on real hosts over DNP3, and judges them by the manual. It was not tried on a planted bug.
- Real programs over Modbus met breakers that lag, stick and lock out, a dead device, wiped states, and a stand-down in a sag. No wrong close was seen.
- `qmesh orders` took 45 orders through 7 kills. None was lost, and each repeat was marked.
- The upgrade of a fleet found [GU1](bugs/GU1-upgraded-gateways-close-nothing.md).
- Gateways of version 6 beside a desk that stands down were not tried: they refuse the manifest of a network that version 7 has made.
