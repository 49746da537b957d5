package actuator_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestOnlyAQuorumThatAgreesTellsTheTime(t *testing.T) {
	h := loadHistory(t)
	const hour = time.Hour
	for name, c := range map[string]struct {
		off              []time.Duration
		held             time.Duration
		oldNonce, oldest bool
		tells            bool
	}{
		"all agree":             {off: []time.Duration{0, 0, 0, 0}, tells: true},
		"one is an hour slow":   {off: []time.Duration{-hour, 0, 0, 0}, tells: true},
		"one is a little slow":  {off: []time.Duration{-4 * time.Second, 0, 0}, tells: true},
		"the answers take 2 s":  {off: []time.Duration{0, 0, 0}, held: 2 * time.Second, tells: true},
		"two are an hour slow":  {off: []time.Duration{-hour, -hour, 0, 0}},
		"too few answer":        {off: []time.Duration{0, 0}},
		"the host holds it":     {off: []time.Duration{0, 0, 0}, held: time.Minute},
		"the host repeats one":  {off: []time.Duration{0, 0, 0}, oldNonce: true},
		"they are of version 7": {off: []time.Duration{0, 0, 0}, oldest: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newTicking(t, h)
			s.relay = func(asked *qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
				challenge, answers := tally.Challenge{From: asked.GetFromSlot(), Count: int(asked.GetCount())}, new(qmeshv1.Testimonies)
				if !c.oldNonce {
					challenge.Nonce = [16]byte(asked.GetNonce())
				}
				for host, off := range c.off {
					body := wire.Writer(tally.Encode(tally.Testimony{Challenge: challenge, Term: 1, Date: s.trueTime().Add(off)}))
					if c.oldest {
						body = slices.Concat(tally.Encode(challenge), []byte{1, 0})
					}
					author := signing.Author{Host: manifest.HostID(host), Signer: keys.Standard.NewSigner(h.voters[host]), Manifest: h.first.Latest()}
					signed := author.Sign(tally.PurposeTestimony, body)
					answers.Signed = append(answers.Signed, signed.Encode())
				}
				time.Sleep(c.held)
				return answers, nil
			}
			said, err := s.start().VotersTime(t.Context())
			if (err == nil) != c.tells || c.tells && said.Sub(s.trueTime()).Abs() > time.Millisecond {
				t.Errorf("if %s, it gives %v and %v at %v", name, said, err, s.trueTime())
			}
		})
	}
}

func TestHostsClockEndsNoOrderWhileTheVotersVouchForThePrograms(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.setClocks(0, time.Hour)
		s.clockRunMs = new(uint64(0))
		config := s.config()
		config.Now, config.Vouched = s.trueTime, func() bool { return true }
		r := run(t, config)
		s.until(h.last)
		s.send(h.last)
		r.finish(h.last)
	})
}
