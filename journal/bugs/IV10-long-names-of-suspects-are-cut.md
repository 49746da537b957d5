# IV10: long names among the suspects were cut

State: fixed

Found by a model-run test of the console in a browser.

- **Cause.** The table had five equal columns that did not wrap.
- **Fix.** Its columns fit their text, and names wrap.
- **Test.** `TestLongNamesOfSuspectsCanBeReadAndBackticksInANameStay`.
