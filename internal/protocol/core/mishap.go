package core

// MishapKind says what went wrong.
type MishapKind uint8

// The far end of a path lost its replies if a flood brought them instead, or the next came by another path. Else it was silent.
// A packet is lost only if its answer was owed. Any other is Unanswered, which may be the far end's choice.
const (
	LostReplies MishapKind = iota
	SilentVoter
	Unanswered
	LostPacket
	LatePacket
	RefusedAudit
	FalseShare
	// Answered is no mishap, and casts doubt on a packet that seemed lost on its path.
	Answered
)

// Mishap is something that happened to this host's own traffic. It is for the reports that people read, and no core may act on it.
type Mishap struct {
	Kind  MishapKind
	Count int
	// Path leads away from this host. For a refused audit or a false share it is just this host and the other.
	Path Path
	// Chances has, for each place in the path, how likely that relay is to be faulty.
	Chances []float64
}
