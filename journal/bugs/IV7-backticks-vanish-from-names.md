# IV7: backticks vanished from names on the console

State: fixed

Found by a model-run test of the console in a browser.

- **Cause.** Any text between backticks was set as code.
- **Fix.** Only a `qmesh` command is.
- **Test.** `TestLongNamesOfSuspectsCanBeReadAndBackticksInANameStay`.
