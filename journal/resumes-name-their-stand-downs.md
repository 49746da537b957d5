# A resume names its stand-downs

## The problem

A resume ended all stand-downs up to a slot, and every resume ended the orders before it. So a second one stopped a sound order ([RV20](bugs/RV20-second-resume-ends-a-new-order.md)), and one from fast clocks ended a later stand-down ([KN2](bugs/KN2-resume-from-fast-clocks-ends-a-later-stand-down.md)).

## The options

- **Date a resume by its stand-down.** An order that was given in between would go on after the resume.
- **Name a range of slots.** A stand-down from fast clocks stretches it over true ones that are yet to come.
- **Name each slot, which we chose.** A directive refuses unknown keys, so the names ride in the motion's id, and the last release still reads `through`. Eight fit. A repeated stand-down names the one that it replaces, so a giver has one.

A board stores its stand-downs one by one, and works out the older keys from those. So the way back loses none.

## What we guessed wrongly

A first draft let a resume of an unknown stand-down end the orders before it, to be safe. A lagging or lying gateway could then have brought RV20 back.
