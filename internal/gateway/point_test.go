package gateway

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestLogNamesADevicesFirstErrorOnceThoughThePointWasUnreadBefore(t *testing.T) {
	var logged strings.Builder
	log, p := slog.New(slog.NewTextHandler(&logged, nil)), &point{name: "frequency", latest: field.Sample{Err: errUnread}}
	for range 3 {
		p.review(log)
		p.report(field.Sample{Err: errors.New("wrong password")})
	}
	if strings.Count(logged.String(), "wrong password") != 1 {
		t.Errorf("the log says:\n%s", &logged)
	}
}

func TestRetainedValueThatEachNewConnectionBringsNeverCounts(t *testing.T) {
	p := &point{scale: 1, most: 100, maxAge: time.Hour}
	for range 2 * liveRun {
		p.report(field.Sample{Err: errSilent})
		p.report(field.Sample{Value: 49, Taken: time.Now(), Retained: true})
		if value, err := p.read(); err == nil {
			t.Fatalf("it reads %v", value)
		}
	}
}

func TestLockoutThatAnUntrustedMessageContradictsCannotBeRead(t *testing.T) {
	now := time.Now()
	for _, messages := range [][2]field.Sample{{{}, {Value: 1, Retained: true}}, {{Dated: now}, {Value: 1, Dated: now.Add(time.Hour)}}, {{Dated: now}, {Value: 1, Dated: now.Add(-time.Hour)}}} {
		p := &point{scale: 1, most: 1, maxAge: time.Hour}
		for i, m := range messages {
			m.Taken = now
			p.report(m)
			if s, _ := p.undisputed(); (s.Err == nil) != (i == 0) {
				t.Errorf("after %+v it gives %v", m, s.Err)
			}
		}
	}
}

func TestOldValueThatANewConnectionBringsAgainClearsNoLockout(t *testing.T) {
	now, p := time.Now(), &point{scale: 1, most: 1, maxAge: time.Hour}
	old := field.Sample{Taken: now, Dated: now, Retained: true}
	for _, m := range []field.Sample{old, {Value: 1, Taken: now, Dated: now.Add(-time.Hour)}, {Err: errSilent}, old} {
		p.report(m)
	}
	if s, _ := p.undisputed(); s.Err == nil {
		t.Errorf("it reads %v", s.Value)
	}
	p.report(field.Sample{Taken: now, Dated: now.Add(time.Millisecond)})
	if s, _ := p.undisputed(); s.Err != nil {
		t.Error(s.Err)
	}
}

func TestOnlyAFreshReadingCountsAndTheNewestByItsDate(t *testing.T) {
	type message struct {
		// It comes after a pause, and is dated so much ahead of its arrival, if the case is dated.
		after, ahead time.Duration
		value, want  float64
	}
	const s, none = time.Second, 0
	for name, c := range map[string]struct {
		dated, retained bool
		messages        []message
	}{
		"a bridge repeats a dead meter":   {false, true, []message{{0, 0, 49, none}, {0, 0, 49, none}, {2 * s, 0, 49, none}, {2 * s, 0, 49, none}, {2 * s, 0, 49, none}}},
		"it has a later value to repeat":  {false, true, []message{{0, 0, 50, none}, {0, 0, 49, none}, {5 * s, 0, 49, none}}},
		"a live meter retains":            {false, true, []message{{0, 0, 50, none}, {5 * s, 0, 49, none}, {5 * s, 0, 48, 48}, {s, 0, 48, 48}, {60 * s, 0, 47, none}}},
		"it goes on at its own pace":      {false, true, []message{{0, 0, 50, none}, {2 * s, 0, 51, none}, {2 * s, 0, 49, 49}, {2 * s, 0, 49, 49}, {2 * s, 0, 49, 49}, {2 * s, 0, 48, 48}}},
		"it has been steady from afar":    {false, true, []message{{0, 0, 50, none}, {9 * s, 0, 50, none}, {9 * s, 0, 49, 49}, {9 * s, 0, 49, 49}, {9 * s, 0, 49, 49}, {9 * s, 0, 49, 49}, {9 * s, 0, 49, 49}}},
		"a bridge keeps another pace":     {false, true, []message{{0, 0, 50, none}, {2 * s, 0, 51, none}, {2 * s, 0, 49, 49}, {12 * s, 0, 49, 49}, {12 * s, 0, 49, 49}, {12 * s, 0, 49, none}}},
		"its later value sets no pace":    {false, true, []message{{0, 0, 50, none}, {2 * s, 0, 49, none}, {2 * s, 0, 49, none}, {2 * s, 0, 49, none}, {2 * s, 0, 49, none}}},
		"a date ahead never becomes good": {true, false, []message{{0, 12 * s, 49, none}, {13 * s, -60 * s, 48, none}}},
		"nor does it hide true readings":  {true, false, []message{{0, 0, 50, 50}, {s, 12 * s, 49, 50}, {s, 0, 51, 51}}},
		"an older one comes late":         {true, false, []message{{0, 0, 50, 50}, {s, -2 * s, 49, 50}, {s, 0, 51, 51}}},
		"a repeat is no younger":          {true, true, []message{{0, s, 49, 49}, {20 * s, -19 * s, 49, 49}, {11 * s, -30 * s, 49, none}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &point{scale: 1, most: 100, maxAge: 30 * s, latest: field.Sample{Err: errUnread}}
			for i, m := range c.messages {
				time.Sleep(m.after)
				sample := field.Sample{Value: m.value, Taken: time.Now(), Retained: c.retained}
				if c.dated {
					sample.Dated = time.Now().Add(m.ahead)
				}
				p.report(sample)
				p.report(field.Sample{Err: field.ErrNoNews})
				if value, err := p.read(); value != m.want {
					t.Errorf("%s: after message %d it reads %v, %v", name, i+1, value, err)
				}
			}
		})
	}
}

func TestLockoutThatOnlyAnUntrustedMessageHasSetIsRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := time.Now()
		time.Sleep(second)
		now := time.Now()
		for _, m := range []field.Sample{{Taken: now, Retained: true}, {Taken: now, Dated: now.Add(time.Hour)}, {Taken: now.Add(-time.Minute)}} {
			p := &point{scale: 1, most: 1, maxAge: second}
			m.Value = 1
			p.report(m)
			if p.report(field.Sample{Taken: now}); !p.setSince(opened) {
				t.Errorf("it has forgotten %+v", m)
			}
		}
	})
}

// givesNoValue has a point answered with a number by which devices may say that they have none.
func (s *site) givesNoValue(at string) {
	s.with(func() {
		report := s.reports[at]
		s.reports[at] = func(sample field.Sample) {
			if sample.Value == 0xffff {
				sample.Err = field.ErrNoValue
			}
			report(sample)
		}
	})
}

func TestWordForNoValueIsReadWhereTheFileNamesItAsAPosition(t *testing.T) {
	onBench(t, strings.Replace(counted, "closed = 0", "closed = 65535", 1), func(b *bench) {
		b.givesNoValue("position")
		b.set("position", 0xffff)
		time.Sleep(3 * second)
		b.shed("trip=1")
		b.order("restore", "restore")
		time.Sleep(second / 2)
		b.set("position", 0xffff)
		b.want(5*second, "shut=1", "")
	})
}

func TestLockoutThatHasShownAWordForNoValueHasBeenSet(t *testing.T) {
	onBench(t, counted, func(b *bench) {
		b.givesNoValue("lockout")
		b.automatic("shed", "30")
		time.Sleep(3 * second)
		b.set("lockout", 0xffff)
		b.set("lockout", 0)
		b.want(validFor, "trip=1", "")
		b.automatic("restore", "restore")
		b.want(10*second, "", heldBack)
	})
}
