# EL4: slots that an archive had gone past stayed stranded once their authority was retired

State: fixed

Found by two of the project's own tests, which failed now and then under load.

- **How it showed.** One of four voters was in quarantine. A first `archive` went past the unused slots from before the hosts' start, and then the authority was retired. After every later run `decisions` said that those slots were "still open", and exited with 1.
- **Cause.** Only the next motion can show that such slots were empty, and it lies beyond the range that is tried again. The run looked there for pruned slots, but not for stranded ones, which the retirement made them. Mostly a run came between the pruning and the retirement.
- **Fix.** The reader looks beyond the end of any range for every slot that may be empty, by the rule that it has within a range.
- **Cost.** One more listing at each run, for each such range that stays.
- **A host that has pruned that motion** looks only 256 slots ahead. So the run then takes the motion from the archive's own files. If it files that motion itself, the next run settles the slots. That costs one read of a file, for each range that stays.
- **Not chosen.** To list on through the pruned slots. Where the archivers lack them, each run would ask about years of slots.
- **Tests.** `TestArchiveSettlesTheSlotsThatItWentPastThoughTheirAuthorityHasRetiredSince` and `TestHostThatPrunesSettlesTheUnusedSlotsOfARetiredAuthority`.
