package upgrade

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A host repeats its word every repeatEvery while a manifest names two releases, and believes a neighbour's for wordLife.
const repeatEvery, wordLife = 5 * time.Second, 12 * time.Second

// Word is what a host tells its neighbours: over a link, or in the frozen greeting if their releases have no link.
type Word struct {
	Switch keys.Hash
	Stage  Stage
}

// Put appends the word. Its bytes are frozen.
func (word Word) Put(w *wire.Writer) {
	w.Raw(word.Switch[:])
	w.Byte(byte(word.Stage))
}

// ReadWord reads what Put wrote. A stage that a later release adds counts as Waiting does.
func ReadWord(r *wire.Reader) (word Word) {
	r.Fill(word.Switch[:])
	word.Stage = Stage(r.Byte())
	return word
}

// heard is a neighbour's word, and when it first and last said so.
type heard struct {
	Word
	first, last time.Duration
}

// Word returns this host's. It says Settled only while it vouches for the release, since that calls back the hosts which gave up.
func (p *Pilot) Word() Word {
	word := Word{p.record.Switch.ID(), p.record.Stage}
	if word.Stage == Settled && !p.vouches() {
		word.Stage = Trying
	}
	return word
}

// Hear takes a neighbour's word.
func (p *Pilot) Hear(from core.HostID, word Word) {
	h, now := core.Entry(p.words, from), p.env.Now()
	if h.Word != word || now > h.last+wordLife {
		h.Word, h.first = word, now
	}
	h.last = now
	p.steer()
}

// Learn takes the checked notice of a manifest, which this release may be unable to read.
func (p *Pilot) Learn(notice manifest.Notice) {
	if p.machine != nil && p.record.Learn(notice) {
		p.trial.since, p.learnedAt = p.env.Now(), p.env.Now()
		p.takeStock(nil)
		p.tick()
	}
}

func (p *Pilot) tell(to core.HostID) {
	if p.machine != nil && p.record.Switch.Moves() {
		packet := wire.Writer{kindWord}
		p.Word().Put(&packet)
		p.env.Net.Send(core.Path{p.env.Self, to}, core.PortUpgrade, core.ClassRound, packet)
	}
}

func (p *Pilot) tellAll() {
	if word := p.Word(); word != p.told || p.env.Now() >= p.toldAt+repeatEvery {
		p.told, p.toldAt = word, p.env.Now()
		for _, neighbour := range p.env.Manifest().Neighbours(p.env.Self) {
			p.tell(neighbour)
		}
	}
}

// street is how the neighbours stand on this host's switch.
type street struct {
	heard int
	at    map[Stage][]core.HostID
	// lagging have long said that they run the old release, although its time has passed.
	lagging []core.HostID
}

func (s street) switched() []core.HostID { return slices.Concat(s.at[Trying], s.at[Settled]) }

func (p *Pilot) street() street {
	s, id, now := street{at: map[Stage][]core.HostID{}}, p.record.Switch.ID(), p.env.Now()
	for _, host := range p.env.Manifest().Neighbours(p.env.Self) {
		h := p.words[host]
		if h == nil || h.Switch != id || now > h.last+wordLife || p.env.Standing.Carriage(host) == core.Removed {
			continue
		}
		s.heard++
		s.at[h.Stage] = append(s.at[h.Stage], host)
		if (h.Stage == Due || h.Stage == WentBack) && h.last >= h.first+lagAfter {
			s.lagging = append(s.lagging, host)
		}
	}
	return s
}
