# ZF12: a garbled address was signed

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** The RTU was never called.
- **Cause.** Any text passed for a host.
- **Fix.** `tcp://` is dropped, and the rest must be a host and a port.
- **Cost.** None that is known.
- **Tests.** `TestCellGivesWhatItsAuthorMeant`. The case `address-is-garbled-and-signed` passes.
