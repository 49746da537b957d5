package master

import (
	"cmp"
	"errors"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// accept takes a fragment's indications and events, confirms it, and returns its present values.
// With a dnp3.UnknownObjectError those are the ones before that object.
// What cannot be read is confirmed too, or it would come again at the head of every answer.
func (p *peer) accept(f dnp3.Fragment) ([]dnp3.Reading, error) {
	readings, unread := dnp3.ParseReadings(f.Objects)
	unsolicited := f.Function == dnp3.Unsolicited
	raised := f.Indications &^ dnp3.Indications(p.indicated.Swap(uint32(f.Indications)))
	if raised&dnp3.Restarted != 0 {
		if p.restarted.Store(true); p.config.Restarted != nil {
			p.config.Restarted(unsolicited)
		}
	}
	if (raised&dnp3.Overflowed != 0 || mayHideChanges(unread)) && p.config.LostEvents != nil {
		p.config.LostEvents(unsolicited)
	}
	var events []dnp3.Reading
	values := readings[:0]
	for _, r := range readings {
		if r.Event {
			events = append(events, r)
		} else {
			values = append(values, r)
		}
	}
	if len(events) > 0 && p.config.Events != nil {
		p.config.Events(events, unsolicited)
	}
	return values, cmp.Or(p.confirm(f), unread)
}

func mayHideChanges(unread error) bool {
	if unknown, ok := errors.AsType[dnp3.UnknownObjectError](unread); ok {
		return unknown.MayHideChanges()
	}
	return unread != nil
}

func (p *peer) confirm(f dnp3.Fragment) error {
	if f.Marks&dnp3.WantsConfirm == 0 {
		return nil
	}
	return p.send(p.deadline(), f.Confirmation())
}
