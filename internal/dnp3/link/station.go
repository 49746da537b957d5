package link

import (
	"bytes"
	"fmt"
)

// MaxFragmentBytes bounds a fragment that is received. It is twice what stations usually send.
const MaxFragmentBytes = 4096

// The parts of a frame's control byte.
const fromMaster, primary, countBit, functionMask = 0x80, 0x40, 0x20, 0x0f

// The functions of primary frames, and of the frames that answer them.
const (
	resetLink, testLink, confirmedData, unconfirmedData, requestStatus = 0, 2, 3, 4, 9
	ack, nack, linkStatus, notSupported                                = 0, 1, 11, 15
)

// The parts of a segment's first byte.
const finalSegment, firstSegment, sequenceMask = 0x80, 0x40, 0x3f

// Station is our end of a conversation with one other station, on one connection.
// One goroutine may send while another receives. It asks for no confirmation of its own frames.
type Station struct {
	Local, Remote uint16
	IsMaster      bool

	sent byte

	// wasReset is set once the other end may send confirmed frames, and nextCount is the count bit of the next new one.
	wasReset  bool
	nextCount byte
	// partial is the fragment so far, and last its newest segment. last is nil between fragments.
	partial, last []byte
}

// Send returns the frames that carry a fragment.
func (s *Station) Send(fragment []byte) (wire []byte) {
	// A first segment may have any number. Wireshark 4.0 cannot join a fragment in which they wrap round, and then garbles a later one.
	if later := (len(fragment) - 1) / (maxDataBytes - 1); int(s.sent&sequenceMask)+later > sequenceMask {
		s.sent = 0
	}
	for marks := byte(firstSegment); len(fragment) > 0; marks = 0 {
		size := min(len(fragment), maxDataBytes-1)
		if size == len(fragment) {
			marks |= finalSegment
		}
		wire = s.frame(primary|unconfirmedData, append([]byte{marks | s.sent&sequenceMask}, fragment[:size]...)).Append(wire)
		fragment = fragment[size:]
		s.sent++
	}
	return wire
}

// AskStatus returns a request that any live station answers.
func (s *Station) AskStatus() []byte { return s.bare(primary | requestStatus) }

// IsStatus reports whether the frame answers AskStatus.
func (f Frame) IsStatus() bool { return f.Control&(primary|functionMask) == linkStatus }

// Takes reports whether a frame belongs to this conversation.
func (s *Station) Takes(f Frame) bool {
	return f.To == s.Local && f.From == s.Remote && (f.Control&fromMaster != 0) != s.IsMaster
}

// Receive returns the fragment that a frame completes, and the link's own reply. Either may be nil. Send the reply even after an error.
func (s *Station) Receive(f Frame) (fragment, reply []byte, err error) {
	if f.Control&primary == 0 {
		return nil, nil, nil
	}
	switch function := f.Control & functionMask; function {
	case unconfirmedData:
		fragment, err = s.join(f.Data)
		return fragment, nil, err
	case requestStatus:
		return nil, s.bare(linkStatus), nil
	case resetLink:
		s.wasReset, s.nextCount = true, countBit
		return nil, s.bare(ack), nil
	case testLink, confirmedData:
		if !s.wasReset {
			return nil, s.bare(nack), nil
		}
		if isNew := f.Control&countBit == s.nextCount; isNew {
			if s.nextCount ^= countBit; function == confirmedData {
				fragment, err = s.join(f.Data)
			}
		}
		return fragment, s.bare(ack), err
	}
	return nil, s.bare(notSupported), nil
}

// join adds a segment to the fragment so far, which any error drops.
func (s *Station) join(segment []byte) ([]byte, error) {
	partial, last := s.partial, s.last
	if last != nil && bytes.Equal(segment, last) {
		return nil, nil
	}
	s.partial, s.last = nil, nil
	switch {
	case len(segment) < 2:
		return nil, fmt.Errorf("%w: it carries no data", ErrBadFrame)
	case segment[0]&firstSegment != 0:
		partial = nil
	case last == nil || (last[0]+1)&sequenceMask != segment[0]&sequenceMask:
		return nil, fmt.Errorf("%w: the segment before number %d is missing", ErrBadFrame, segment[0]&sequenceMask)
	}
	if partial = append(partial, segment[1:]...); len(partial) > MaxFragmentBytes {
		return nil, fmt.Errorf("%w: its fragment has more than %d bytes", ErrBadFrame, MaxFragmentBytes)
	}
	if segment[0]&finalSegment != 0 {
		return partial, nil
	}
	s.partial, s.last = partial, segment
	return nil, nil
}

func (s *Station) bare(control byte) []byte { return s.frame(control, nil).Append(nil) }

func (s *Station) frame(control byte, data []byte) Frame {
	if s.IsMaster {
		control |= fromMaster
	}
	return Frame{Control: control, To: s.Remote, From: s.Local, Data: data}
}
