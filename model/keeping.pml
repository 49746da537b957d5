/*
 * What is left of a tally that an honest opener has called saved, among four voters. README.md says what it leaves out.
 *
 * Locks are synced, and a record only where it is kept. One voter may be lost for good, and all may lose power, after which three
 * cannot be each other's referees, so only a record can end the slot. A mark may then take the slot away, with its locks.
 *
 * The claims: until the mark, a survivor's disk has the record. And no quorum is free to endorse the id again, though the lost voter lies.
 */

#define VOTERS 4
#define SELF (1 << _pid)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

/* Sets of voters. */
byte locked, inMemory, onDisk, lost, pruned, keepsID;
bool certified, saved;

#if defined(SAVE_UNKEPT)
#define KEPT true
#elif defined(SAVE_ON_ONE_DISK)
#define KEPT (onDisk != 0)
#else
#define KEPT (COUNT(onDisk) >= 2)
#endif

#ifdef FORGET_LOCKED_ID
#define REMEMBERS (onDisk & SELF)
#else
#define REMEMBERS ((onDisk | locked) & SELF)
#endif

#define HOLDS_SLOT (!((lost | pruned) & SELF))

active [VOTERS] proctype voters() {
end:
	do
	:: d_step { HOLDS_SLOT -> locked = locked | SELF }
	:: d_step { COUNT(locked) >= 3 -> certified = true }
	:: d_step { HOLDS_SLOT && certified -> inMemory = inMemory | SELF }
	:: d_step { HOLDS_SLOT && inMemory & SELF -> onDisk = onDisk | SELF }
	:: d_step { certified && KEPT -> saved = true }
	:: d_step { inMemory = inMemory & ~SELF }
	:: d_step { lost == 0 -> lost = SELF }
	:: d_step { HOLDS_SLOT && saved -> keepsID = keepsID | REMEMBERS; pruned = pruned | SELF }
	:: assert(!saved || pruned != 0 || (onDisk & ~lost) != 0)
	:: assert(!saved || COUNT(((locked | onDisk) & ~pruned | keepsID) & ~lost) >= 2)
	od
}
