# K21: the signing code has had no audit

State: limit

Known issue (Dealing with an intruder): The code that signs shares has had no outside audit, and its constant time was checked on one processor only.

Found by a model-run review of version 5's manual, journal and tests.

No fault is known. It needs an outside audit and other processors, so no test shows it.
