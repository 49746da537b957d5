# OF3: a report trusted the accused's own archive

State: fixed

Found by a model's reading of the code.

- **How it showed.** `incident` refused to ask the accused, but took an archive whose indexes it had signed as whole.
- **Cause.** Nothing looked at an index's signer.
- **Fix.** The report may lack what that host left out, and exits with 1.
- **Cost.** None that is known.
- **Tests.** `TestIncidentShowsARoundThatTwoCulpritsTippedTogetherAndDoubtsTheirArchive`.
