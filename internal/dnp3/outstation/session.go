package outstation

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// confirmTimeout is how long the rest of a response is kept for a master that does not confirm. It would then be old.
const confirmTimeout = 30 * time.Second

// unanswered are the functions that must get no response. None is carried out.
var unanswered = []dnp3.Function{6, 8, 10, 12, 33}

// session is the application layer of one connection.
type session struct {
	*Outstation
	master *reader
	controls

	// parts has the fragment that was sent last and is not yet confirmed, and then the rest of its response.
	parts    []part
	faults   dnp3.Indications
	sequence dnp3.Sequence
	sent     time.Time
	// overflows has each queue's count when that fragment left.
	overflows [dnp3.Kinds]uint64
	// asked is the last request, and unconfirmed the first fragment of its response, until that is confirmed.
	asked, unconfirmed []byte
}

// answer returns the fragment to send for one that came, or nil.
func (s *session) answer(request dnp3.Fragment) []byte {
	if request.Function == dnp3.Confirm {
		return s.confirmed(request)
	}
	// A confirmation names only a number. So a retry gets the same events, or that of the first answer would delete newer ones.
	asked := request.Bytes()
	if s.unconfirmed != nil && slices.Equal(asked, s.asked) && time.Since(s.sent) <= confirmTimeout {
		return s.unconfirmed
	}
	s.asked, s.unconfirmed = asked, nil
	s.parts, s.faults, s.sequence = nil, 0, request.Sequence
	earlier := s.controls
	s.controls = controls{} // Any other request ends a selection.
	switch function := request.Function; {
	case function >= dnp3.Response || slices.Contains(unanswered, function):
		return nil
	case request.Marks&^dnp3.WantsConfirm != dnp3.Whole || len(request.Objects) > dnp3.MaxObjectBytes:
		s.faults = s.malformed(s.master, errors.New("a request must be one fragment, of at most 2,046 bytes"))
	case function == dnp3.Read:
		s.parts, s.faults = s.read(s.master, request.Objects)
	case function == dnp3.Write:
		s.faults = s.write(request.Objects)
	case function == dnp3.Select, function == dnp3.Operate, function == dnp3.DirectOperate:
		s.controls = s.control(request, earlier)
		s.parts, s.faults = []part{{objects: s.echo}}, s.refusal
	case function != dnp3.DisableUnsolicited:
		s.faults = dnp3.UnknownFunction
	}
	if s.parts == nil {
		s.parts = []part{{}}
	}
	first := s.send(dnp3.First)
	if len(s.parts) > 0 {
		s.unconfirmed = first
	}
	return first
}

func (s *session) send(marks dnp3.Marks) []byte {
	p := s.parts[0]
	f := dnp3.Fragment{Marks: marks, Sequence: s.sequence, Function: dnp3.Response, Indications: s.faults, Objects: p.objects}
	if len(s.parts) == 1 {
		f.Marks |= dnp3.Final
	}
	if s.sent = time.Now(); len(s.parts) > 1 || p.hasEvents {
		f.Marks |= dnp3.WantsConfirm
	} else {
		s.parts = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.master.restarted {
		f.Indications |= dnp3.Restarted
	}
	for kind, q := range s.master.events {
		if q.gone+uint64(len(q.events)) > max(q.gone, p.carried[kind]) {
			f.Indications |= dnp3.Class1Events << (classOf[kind] - 1)
		}
		if s.overflows[kind] = q.overflows; q.overflows > q.told {
			f.Indications |= dnp3.Overflowed
		}
	}
	return f.Bytes()
}

func (s *session) confirmed(c dnp3.Fragment) []byte {
	awaited := len(s.parts) > 0 && c.Sequence == s.sequence && c.Marks&dnp3.IsUnsolicited == 0
	if !awaited || time.Since(s.sent) > confirmTimeout {
		return nil
	}
	s.unconfirmed = nil
	s.mu.Lock()
	for kind, gone := range s.parts[0].carried {
		q := &s.master.events[kind]
		q.dropUpTo(gone)
		q.told = max(q.told, s.overflows[kind])
	}
	s.mu.Unlock()
	if s.parts = s.parts[1:]; len(s.parts) == 0 {
		return nil
	}
	s.sequence = s.sequence.Next()
	return s.send(0)
}

func (s *session) write(objects []byte) dnp3.Indications {
	blocks, err := dnp3.ParseBlocks(objects)
	if err != nil {
		return s.malformed(s.master, err)
	} else if len(blocks) != 1 || !blocks[0].ClearsRestart() {
		return dnp3.BadParameter
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.master.restarted = false
	return 0
}

// malformed logs why a request cannot be read, and returns how to say so to the master.
func (o *Outstation) malformed(m *reader, err error) dnp3.Indications {
	o.complain("a DNP3 request cannot be read", "master", m.Address, "error", err)
	if errors.Is(err, dnp3.ErrUnknownObject) {
		return dnp3.UnknownObject
	}
	return dnp3.BadParameter
}
