package witness

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
)

const (
	// answerWait is how long an answer may take, beyond what its path's declared lines add.
	answerWait = 3 * time.Second
	// replayCost is about what checking one block takes.
	replayCost = 200 * time.Microsecond
	// maxAsked bounds the challenges to one host that await an answer or its replay.
	maxAsked = 6
	// A host is suspect after refusalsToSuspect challenges in a row that it has not met, until suspicionLasts has passed.
	refusalsToSuspect = 3
	suspicionLasts    = time.Minute
)

var (
	// ErrNoAnswer marks a fetch that timed out. Silence is never guilt.
	ErrNoAnswer = errors.New("no answer")
	// ErrQuarantined marks a fetch whose question or answer no relay would carry.
	ErrQuarantined = errors.New("is quarantined, so no host relays what it sends")
)

// refusal is the state of the questions to one host.
type refusal struct {
	asked int // Not yet answered and replayed.
	unmet int
	at    time.Duration
	// replayed is the latest block that the host has given in full. Much earlier ones it may no longer have.
	replayed block.Header
}

// passed reports whether the host has given a later block in full than one at this place in its life.
func (r *refusal) passed(incarnation core.Incarnation, height uint64) bool {
	return after(&r.replayed, &block.Header{Incarnation: incarnation, Height: height})
}

// ask sends a question, made for a new ID, and reports whether done will be called.
func (w *Witness) ask(path core.Path, wait time.Duration, question func(id uint64) []byte, done func(answer []byte, ok bool)) bool {
	return len(path) > 1 && w.requests.Ask(path[len(path)-1], wait, func(id uint64) bool { return w.send(path, question(id)) }, done)
}

// challenge asks the host at the end of a path for blocks, and replays them. It calls shown with each one's header.
func (w *Witness) challenge(path core.Path, c Challenge, shown func(*block.Header)) {
	if len(path) < 2 {
		return
	}
	host := path[len(path)-1]
	state := core.Entry(w.refusals, host)
	question := func(id uint64) []byte {
		c.ID = id
		if c.Brief {
			return c.Encode()
		}
		w.challenges++
		return c.Sign(w.env, host, w.challenges)
	}
	var signed uint64 // The furthest block that a neighbour has signed, and its frames have not reached.
	if c.Brief {
		for _, shown := range w.neighbour(host).ahead {
			if shown.Incarnation == c.Incarnation {
				signed = max(signed, shown.Height)
			}
		}
	}
	if state.asked < maxAsked && w.ask(path, answerWait+w.env.Manifest().Way(path).Trip, question, func(answer []byte, ok bool) {
		if !ok {
			w.cost.Unanswered++
			w.noteAnswer(state, path, &c, false)
			return
		}
		chain, known := w.env.Chain, w.known(host, &c)
		var found replayed
		w.env.SpendSpare(time.Duration(len(c.Heights)) * replayCost)
		w.work(func() { found = replay(chain, host, &c, answer, known) }, func() {
			w.report(found.proof, host)
			for _, header := range found.headers {
				shown(&header)
				if !c.Brief && after(&header, &state.replayed) {
					state.replayed = header
				}
			}
			if c.Brief {
				w.cost.Briefs += uint64(len(found.headers))
			} else {
				w.cost.Replays += uint64(len(found.headers))
			}
			whole := len(found.headers) == len(c.Heights) || len(answer) > maxAnswer/2
			// A frame that was built after the question comes after every block that was signed before it.
			behind := c.Brief && w.neighbour(host).last.Height < signed
			w.noteAnswer(state, path, &c, whole && !behind)
		})
	}) {
		state.asked++
	}
}

type replayed struct {
	headers []block.Header
	proof   *core.Proof
}

// known returns a test, to be used beside the loop, for the headers in an answer that need no
// check: those of a chain that this host has followed, and its own latest.
func (w *Witness) known(host core.HostID, c *Challenge) func(*block.Header) bool {
	heads, self, manifest := map[uint64]keys.Hash{}, w.env.Self, w.env.Manifest().Number
	if n := w.neighbours[host]; n != nil && c.Brief {
		for _, height := range c.Heights {
			for i := len(n.spans) - 1; i >= 0 && heads[height] == (keys.Hash{}); i-- {
				heads[height], _ = n.spans[i].head(c.Incarnation, height)
			}
		}
	}
	return func(h *block.Header) bool {
		if h.Host != self {
			return h.Host == host && h.Manifest == manifest && heads[h.Height] == h.Head()
		}
		own := w.own[h.Height%ownHeaders].Load()
		return own != nil && *own == *h
	}
}

// replay checks the records of an answer, as far as they are the ones asked for. A damaged record is no guilt.
func replay(chain *manifest.Chain, host core.HostID, c *Challenge, answer []byte, known func(*block.Header) bool) (found replayed) {
	var records []*block.Record
	r := wire.NewReader(answer)
	for _, height := range c.Heights {
		record, err := block.DecodeRecord(r.Bytes(maxAnswer))
		if err != nil || record.IsBrief != c.Brief || record.HasHearsay() {
			continue
		}
		if h := &record.Header; h.Host == host && h.Incarnation == c.Incarnation && h.Height == height {
			records = append(records, record)
		}
	}
	checked := block.Check(chain, records, known)
	for _, record := range records {
		var err error
		found.proof, err = checked.Replay(chain, record)
		if found.proof != nil {
			break
		} else if err == nil {
			found.headers = append(found.headers, record.Header)
		}
	}
	return found
}

// noteAnswer notes whether a challenge was met.
func (w *Witness) noteAnswer(state *refusal, path core.Path, c *Challenge, met bool) {
	host := path[len(path)-1]
	state.asked--
	if newest, _ := w.env.Presence.Newest(host); met || newest.Compare(c.Incarnation) > 0 || w.unheard(host) != nil {
		state.unmet = 0
		return
	}
	if !c.Brief && state.passed(c.Incarnation, slices.Min(c.Heights)) {
		return // A reporter may have shown an old checkpoint. If it was not old, that reporter suspects the host.
	}
	state.unmet, state.at = state.unmet+1, w.env.Now()
	if state.unmet%refusalsToSuspect != 0 {
		return
	}
	if len(path) > 2 {
		w.env.Routes.Lost(path) // The fault may lie anywhere on the way.
	} else {
		w.env.Routes.Refused(host)
	}
}

// unheard says why silence from a host is nothing to hold against the relays on the way, or returns nil.
func (w *Witness) unheard(host core.HostID) error {
	for _, end := range []core.HostID{host, w.env.Self} {
		if w.env.Standing.Quarantined(end) {
			return fmt.Errorf("host %q %w", w.env.Manifest().Hosts[end].Name, ErrQuarantined)
		}
	}
	return nil
}

// Suspects lists, in rising order, the hosts that have lately failed to meet this host's challenges.
func (w *Witness) Suspects() []core.HostID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.refusals)), func(host core.HostID) bool {
		state := w.refusals[host]
		return state.unmet < refusalsToSuspect || w.env.Now()-state.at > suspicionLasts
	})
}

// fitFetch returns the size of a fetch whose page holds a path's thinnest line for pageTime at most, and how long that may take to come.
func fitFetch(m *manifest.Manifest, path core.Path) (size int, wait time.Duration) {
	const pageTime, leastFetch = 2 * time.Second, 256
	way := m.Way(path)
	for size = fetchSize; size > leastFetch && way.Carry(pageFor(size)) > pageTime; {
		size /= 2
	}
	wait = answerWait + way.Carry(pageFor(size))
	for i := 1; i < len(path); i++ { // Each relay waits for the whole fetch, and for a whole part of the page.
		line := m.Line(path[i-1], path[i])
		wait += line.Time(size) + line.Time(request.MaxPart)
	}
	return size, wait
}

// Fetch gets a page of any host's log, for an operator's audit. It calls done once, on the loop.
func (w *Witness) Fetch(host core.HostID, from block.LogPosition, done func(block.Page, error)) {
	if host == w.env.Self {
		var page block.Page
		var err error
		w.work(func() { page, err = w.Log.Page(from, pageFor(fetchSize)) }, func() { done(page, err) })
		return
	}
	if err := w.unheard(host); err != nil {
		w.env.After(0, func() { done(block.Page{}, err) })
		return
	}
	path := w.env.Routes.Path(host)
	size, wait := fitFetch(w.env.Manifest(), path)
	if !w.ask(path, wait, func(id uint64) []byte { return EncodeFetch(id, from)[:size] }, func(answer []byte, ok bool) {
		switch err := w.unheard(host); {
		case ok:
			done(decodePage(answer))
		case err != nil:
			done(block.Page{}, err)
		default:
			w.env.Routes.Lost(path)
			done(block.Page{}, fmt.Errorf("%w within %v", ErrNoAnswer, wait.Round(time.Second/10)))
		}
	}) {
		w.env.After(answerWait/4, func() { done(block.Page{}, fmt.Errorf("%w: no path to the host is open", ErrNoAnswer)) })
	}
}
