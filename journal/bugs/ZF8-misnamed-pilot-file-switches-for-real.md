# ZF8: a gateway's misnamed file was passed over

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** A gateway that was to watch tripped breakers.
- **Cause.** Only exact names were opened.
- **Fix.** `gateways` refuses a file that none would read, and `draft` a misnamed sheet.
- **Cost.** Such files must be renamed or moved.
- **Tests.** `TestFileWithNearlyTheRightNameIsRefused`. The case `misnamed-pilot-file-switches-for-real` passes.
