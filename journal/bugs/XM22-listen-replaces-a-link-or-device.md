# XM22: `listen` replaced a link or a device with its cursor

State: fixed

Found by a model-run reading of version 5, and shown in a test.

- **How it showed.** With `--cursor` naming a symbolic link, a plain file took the link's place, and its target kept an old cursor. A device would have gone the same way.
- **Cause.** The cursor is saved by a rename.
- **Fix.** `listen` follows a link, and refuses what is not a plain file.
- **Tests.** `TestListenReplacesNoLinkOrDeviceWithItsCursor`.
