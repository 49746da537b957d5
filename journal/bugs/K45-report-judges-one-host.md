# K45: a report judges one host alone

State: open

Known issue (Dealing with an intruder): `qmesh incident` does not show rounds that several hosts tipped only together, and one damaged file of an archive stops it.

Found in the manual, which called it a limit.

- **How it showed.** It has not been run.
- **Cause.** Only the one host's votes are varied, and the first bad file ends the reading.
- **Fix.** None has been tried.
- **Cost.** None that is known.
- **Tests.** None yet.
