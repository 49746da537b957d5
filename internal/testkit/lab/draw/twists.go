package draw

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// twist has restarts, readmissions and rotations fall in the middle of a fair scenario's attacks. It keeps those that leave it fair.
func (d *drawing) twist(path string, s *scenario.Scenario) (*scenario.Scenario, error) {
	for _, attack := range s.Events {
		if !attack.Do.IsAttack() || attack.On != "" || d.oneIn(2) {
			continue
		}
		before := d.text.String()
		d.interrupt(attack)
		twisted, err := d.parse(path)
		switch {
		case errors.Is(err, errUnfair):
			d.text.Reset()
			d.text.WriteString(before)
		case err != nil:
			return nil, err
		default:
			s = twisted
		}
	}
	return s, nil
}

func (d *drawing) interrupt(attack scenario.Event) {
	at := attack.At + d.millis(600, 2500)
	if d.oneIn(3) {
		d.line("\n[[event]]\nat = %q\ndo = %q\ncount = 1\npick = %q", at, scenario.Rotate, oneOf(d, scenario.PickRandom, scenario.PickCentral, scenario.PickAuthorities))
		return
	}
	for range oneOf(d, 1, 1, 6) {
		d.line("\n[[event]]\nat = %q\ndo = %q\nsame_as = %q\nfor = %q", at, scenario.Kill, attack.Name, d.millis(50, 300))
		at += 700 * time.Millisecond
	}
	if d.oneIn(2) {
		d.line("\n[[event]]\nat = %q\ndo = %q\nsame_as = %q", at+d.millis(0, 2000), scenario.Readmit, attack.Name)
	}
}
