# KN26: a thief passes a dispatcher's limit if most voters have lost their count

State: open

Known issue (wrong): A stolen dispatcher's host can shed more than its limit if most voters have lost their disks and the last hour's steps, or still run version 6.

Found by a model-run reading of the journal and the code, in what [K9](K9-blocked-closes-pass-the-limit.md) left.

- **How it shows.** Each voter stores its own count of tripped feeders. One that has lost it counts only the steps that it can still read, so it votes for more. It has never been run.
- **Where to look.** The count in `format/step`, and [its rules](../../spec/dispatch.md#the-count). It takes an intruder and several faults, and may be a true limit.
- **Test.** None yet.
