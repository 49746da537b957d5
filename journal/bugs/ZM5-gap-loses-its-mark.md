# ZM5: a gap lost its `may_repeat` when it was handed over again

State: fixed

Found by the outside check (`post`, seed 1200022 at 3bcdd310). Both hosts had old disks, and the receiver kept no cursor.

**Cause.** A new message shows that the agent has come no further, so gaps behind it need no mark. The host applied that to every gap from then on.
One reader was given a marked gap and then a new message, and confirmed neither. The next got the same gap without the mark, though its messages had been consumed.

**Fix.** A stream remembers how far its gaps were marked.

**Tests.** `TestGapKeepsItsMarkForTheNextReader`.

**Cost.** One more number in memory for each stream.
