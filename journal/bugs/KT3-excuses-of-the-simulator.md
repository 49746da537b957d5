# KT3: the simulator excuses what the brief does not

State: open

Found by a model's reading of `sim/schedule`. It excuses a stop below a far endorsement ([KW10](KW10-stop-before-a-far-tally.md)), owes no round once a stop was merely asked for, mends manifests itself before the calm, and gives outcomes 26 s.
Its excuses for late and lost messages are wider than the hard limits.

It has since learned to move, rotate and retire authorities and to move agents, but nobody went through these excuses one by one. KW10 has an expected failure of its own.
