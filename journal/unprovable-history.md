# Two things that a host cannot tell

## Whose motion id it is

An intruder in one of an authority's hosts can save its own question under an id that an honest proposer is about to use. The honest proposal is then refused.

A standby sees a saved round with that id, another question, and a valid opener. It sees exactly the same if an honest agent used the id on that opener yesterday, and then it must refuse, or one id has two tallies.
No rule can refuse the one and accept the other. Giving each opener its own ids would let a proposer that moves to a standby save its id twice.

The refusal is open and immediate, loses no slot, and `Decide` never returns the intruder's round as the caller's. The proposer takes a new id.

## Whether a credential was replaced

Replacements were first recorded in a file of their own. Losing it, or leaving it out of a backup, revived every replaced credential with no sign.

| Option | Verdict |
| --- | --- |
| A second copy in the store | A new disk needs only the key and the manifests, and has neither copy |
| A new seed in the key file at each replacement | It would end all of the host's credentials, not one |
| A line after the key, in the key file | Chosen. Whoever has the seed has the replacements. The line is appended in place, so the key is never rewritten and keeps its owner |

A key file that was copied before a replacement still revives that credential. Such a folder is byte for byte the host as it was then, so only another host could know better, and credentials are local: they work while the mesh is cut.
