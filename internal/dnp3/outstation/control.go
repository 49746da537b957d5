package outstation

import (
	"bytes"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// controls is a request with controls, and what came of it. The zero value stands for a request of another kind.
type controls struct {
	request dnp3.Fragment
	came    time.Time
	echo    []byte
	refusal dnp3.Indications
	// selected is set if it was a select, and all its controls were accepted.
	selected bool
}

// control carries out a select or an operate. One that repeats the request before it gets the same answer, and does nothing.
func (s *session) control(request dnp3.Fragment, earlier controls) controls {
	if bytes.Equal(request.Bytes(), earlier.request.Bytes()) {
		return earlier
	}
	c := controls{request: request, came: time.Now(), selected: request.Function == dnp3.Select}
	bar := s.bar(request, earlier)
	var err error
	c.echo, err = dnp3.AnswerControls(request.Objects, func(control dnp3.Control) dnp3.Status {
		status := bar
		if status == dnp3.Success {
			status = s.config.Control(control, request.Function != dnp3.Select)
		}
		if status != dnp3.Success {
			c.selected = false
			s.complain("a DNP3 control was refused", "master", s.master.Address, "point", control.String(), "why", status.String())
		}
		return status
	})
	if err != nil {
		c.selected, c.refusal = false, s.malformed(s.master, err)
	}
	return c
}

// bar returns why none of a request's controls may be done, or Success.
func (s *session) bar(request dnp3.Fragment, earlier controls) dnp3.Status {
	follows := earlier.selected && request.Sequence == earlier.request.Sequence.Next() && bytes.Equal(request.Objects, earlier.request.Objects)
	switch {
	case s.config.Control == nil:
		return dnp3.NotSupported
	case request.Function != dnp3.Operate:
		return dnp3.Success
	case !follows:
		return dnp3.NotSelected
	case time.Since(earlier.came) > s.config.SelectTimeout:
		return dnp3.SelectExpired
	}
	return dnp3.Success
}
