# KN13b: the fence slows large motions that no tree carries

State: open

Known issue (late): In a mesh of 256 hosts or more whose region is cut, a slot with a motion of over 2 KiB is slow to close, and such rounds miss while an attack leaves them no tree.

It is what the fix of [KN13](KN13-fence-stops-large-motions-on-a-detour.md) leaves. A closer has no tree, and its floods get 512 bytes a second outside its home. Each of its calls carries the motion.

**Test.** `TestSlotOfALargeMotionIsClosedInTimeAcrossACutRegionOfALargeMesh` is an expected failure: it takes 6.4 s after the deadline, where 5 are promised. Its control has a small motion.

**A fix to try.** Later calls could name the payload by its hash, and a voter that lacks it ask by route. That changes the protocol.
