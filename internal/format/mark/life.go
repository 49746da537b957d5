package mark

// A cursor's life says in which start of the sender's host its last message was taken. Programs keep the highest that they were
// given, so each new one must be above the last:
//
//	bit 62 | era, 14 bits | turn, 16 bits | tag, 32 bits
//
// The tag is random, and names the start. The era is the manifest that gave the sender its host and key. The turn has no meaning
// but to make the value higher, and carries into the era. Format versions 1 to 4 wrote the era at bit 44, and below it a clock's reading.
const (
	taggedLife = 1 << 62
	eraShift   = 48
	turnShift  = 32

	clockEraShift = 44
)

// MaxEra stands for all later ones too.
const MaxEra = 1<<14 - 1

// NewLife returns a life with turn 0.
func NewLife(era uint64, tag uint32) uint64 {
	return taggedLife | min(era, MaxEra)<<eraShift | uint64(tag)
}

// LifeTag returns the tag of a life, or false if a clock numbered it.
func LifeTag(life uint64) (tag uint32, tagged bool) { return uint32(life), life >= taggedLife }

// LifeEra returns the era of a life.
func LifeEra(life uint64) uint64 {
	if life >= taggedLife {
		return (life - taggedLife) >> eraShift
	}
	return min(life>>clockEraShift, MaxEra)
}

// LifeAfter returns what a cursor that has one life holds after a message of another. That has the other's tag, and is never lower.
func LifeAfter(last, life uint64) uint64 {
	tag, tagged := LifeTag(life)
	lastTag, lastTagged := LifeTag(last)
	switch {
	case !tagged || life>>turnShift > last>>turnShift || lastTagged && tag == lastTag:
		return max(last, life)
	default:
		return max(last, (last>>turnShift+1)<<turnShift|uint64(tag))
	}
}

// A program may hold deliveries that its host has forgotten, so the host may give a turn twice, and the highest life would then name the
// wrong start. So a delivery names its start only up to namedTurns ahead of the confirms, and for a program that may hold any, a host leaps over those.
const namedTurns = 16

// LifeLeapt is LifeAfter for a program that may hold deliveries from an earlier connection.
func LifeLeapt(last, life uint64) uint64 {
	next := LifeAfter(last, life)
	if next == last || next < taggedLife {
		return next
	}
	leapt := next + namedTurns<<turnShift
	return max(next, leapt, NewLife(LifeEra(leapt), uint32(next))+namedTurns<<turnShift) // Its turn may have carried.
}

// LifeShown returns what a delivery says of a life, given the highest that is confirmed. Tag 0 names no start.
func LifeShown(life, confirmed uint64) uint64 {
	if life>>turnShift < max(confirmed, NewLife(LifeEra(life), 0))>>turnShift+namedTurns {
		return life
	}
	return life >> turnShift << turnShift
}

// LifeTags returns the tags of those lives that have one.
func LifeTags(lives ...uint64) (tags []uint32) {
	for _, life := range lives {
		if tag, tagged := LifeTag(life); tagged {
			tags = append(tags, tag)
		}
	}
	return tags
}
