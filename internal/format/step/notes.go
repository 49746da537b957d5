package step

import (
	"strconv"
	"strings"
)

const (
	// IDPrefix begins the motion id of each step.
	IDPrefix = "step/"
	// RollCall is the body of a motion that only asks the gateways for their reports. It can never be read as a step.
	RollCall = prefix + `{"roll_call":true}`

	withdrawsNote, drillNote, askNote, endsNote = "withdraws", "drill", "ask:", "ends:"
	// mostEnds fit in a dated id, in base 36.
	mostEnds = 8
)

// Notes are the parts of a step that its motion's id carries. They only narrow what the body says.
// A gateway abstains on a body with a key that it does not know, so there they would stop all orders during an upgrade.
type Notes struct {
	// Withdraws is set if the step closes nothing. It only takes back the trips of the feeders that it drops, so it may pass in a sag.
	Withdraws bool
	// Drill is set if its order was given while every gateway only watched. It trips nothing at one that switches.
	Drill bool
	// AskKW is the most that an approval of the step's ask may cover, as its asker was told. It is 0 if that is not known.
	AskKW uint64
}

// MotionID returns the id of a step's motion.
func (n Notes) MotionID(unique string) string {
	id := IDPrefix + unique
	if n.Withdraws {
		id += "/" + withdrawsNote
	}
	if n.Drill {
		id += "/" + drillNote
	}
	if n.AskKW > 0 {
		id += "/" + askNote + strconv.FormatUint(n.AskKW, 10)
	}
	return id
}

// NotesIn reads a motion's id.
func NotesIn(id string) (n Notes) {
	for part := range strings.SplitSeq(id, "/") {
		n.Withdraws = n.Withdraws || part == withdrawsNote
		n.Drill = n.Drill || part == drillNote
		if digits, found := strings.CutPrefix(part, askNote); found {
			n.AskKW, _ = strconv.ParseUint(digits, 10, 64) // What is no number says nothing.
		}
	}
	return n
}

// MotionID returns the id of a directive's motion. It names as many stand-downs as fit.
func (d *Directive) MotionID(unique string) string {
	id, mark := DirectiveIDPrefix+unique, "/"+endsNote
	for _, slot := range d.Ends[:min(len(d.Ends), mostEnds)] {
		id, mark = id+mark+strconv.FormatUint(slot, 36), ","
	}
	return id
}

func endsIn(id string) (slots []uint64) {
	for part := range strings.SplitSeq(id, "/") {
		if list, found := strings.CutPrefix(part, endsNote); found {
			for digits := range strings.SplitSeq(list, ",") {
				if slot, err := strconv.ParseUint(digits, 36, 64); err == nil && slot > 0 && len(slots) < mostEnds {
					slots = append(slots, slot)
				}
			}
		}
	}
	return slots
}
