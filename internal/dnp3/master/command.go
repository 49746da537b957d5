package master

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// What an outstation may answer to a control. Only ErrRefused says that nothing has moved.
var (
	ErrRefused   = errors.New("the outstation has not taken the control")
	ErrFailed    = errors.New("the control has not succeeded")
	ErrOddAnswer = errors.New("the answer is no echo of the control")
)

// Command is a control, and how to send it.
type Command struct {
	dnp3.Control
	// Direct leaves out the select.
	Direct bool
	// Before, if set, is called just before the select and just before the operate. It returns when that must have been answered.
	// After an error nothing more is sent. Unless the control is a trip, all events that have arrived have been passed on by then.
	Before func(net.Conn) (deadline time.Time, err error)
}

// Operate sends a command once, on one connection. It reports whether any byte of the operate may have left: if none has, nothing has moved.
// An operate that gets no answer ends the connection, so that it is not delivered later.
func (s *Session) Operate(ctx context.Context, c Command) (sent bool, err error) {
	steps := []dnp3.Function{dnp3.Select, dnp3.Operate}
	if c.Direct {
		steps = []dnp3.Function{dnp3.DirectOperate}
	}
	objects := c.Objects()
	err = s.asCommand(ctx, func(p *peer) error {
		if !c.Direct && p.seemsDead() { // A select needs an answer too, and would keep the others waiting for longer.
			if err := p.hail(ctx); err != nil {
				return err
			}
		}
		for _, function := range steps {
			deadline, err := c.clear(p)
			if err != nil {
				return err
			}
			if brief := time.Now().Add(briefHail); p.seemsDead() && brief.Before(deadline) { // A direct operate works without its answer.
				deadline = brief
			}
			sent = function != dnp3.Select
			a, err := p.askUntil(ctx, deadline, function, objects)
			if err != nil {
				s.channel.hangUp()
				return err
			}
			if err := a.judge(objects); err != nil {
				return err
			}
		}
		return nil
	})
	return sent, err
}

// clear is the last step before each of a command's requests.
func (c Command) clear(p *peer) (deadline time.Time, err error) {
	if c.Before == nil {
		return p.deadline(), nil
	}
	if c.Code != dnp3.Trip {
		if err := p.conn.catchUp(p.config.Timeout); err != nil {
			return deadline, err
		}
	}
	return c.Before(p.conn.socket)
}

// judge returns nil if the answer accepts a request with one control.
func (a answer) judge(request []byte) error {
	if refusal := a.indications.Refusal(); refusal != nil && len(a.objects) == 0 {
		return fmt.Errorf("%w: %w", ErrRefused, refusal)
	}
	odd := fmt.Errorf("%w: % .32x", ErrOddAnswer, a.objects)
	echoes, err := dnp3.ParseControls(a.objects)
	if err != nil || len(echoes) != 1 {
		return odd
	}
	echo, status := echoes[0], echoes[0].Status
	switch echo.Status = dnp3.Success; {
	case !bytes.Equal(echo.Objects(), request):
		return odd
	case status.Refused():
		return fmt.Errorf("%w: %v", ErrRefused, status)
	case status != dnp3.Success:
		return fmt.Errorf("%w: %v", ErrFailed, status)
	case a.indications&dnp3.CorruptSettings != 0:
		return errCorrupt
	}
	return nil
}
