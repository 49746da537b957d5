package mailbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A save waits for saveStep for each run that has come since the last, so a quiet host writes almost at once.
// A host that reaches longestSave writes only the runs that are that old, and by then most are consumed.
const (
	saveStep    = 25 * time.Millisecond
	longestSave = 750 * time.Millisecond
	busyRuns    = int(longestSave / saveStep)
	// promptBurst is how many saves in a row senders can have at once. After that they are saveStep apart.
	promptBurst = 64
)

// unsaved is what the next save may write. A run that is finished before then is never written.
type unsaved struct {
	outRuns               []*outRun
	inRuns                []*inRun
	outStreams            []*outStream
	inStreams             []*inStream
	outDeletes, inDeletes []uint64
	waiters               []func(error)

	// pending says that a save is on its way since some time, and urgent that it must not wait for more.
	pending, urgent bool
	since           time.Duration
	// taken counts the runs that have come lately.
	taken   int
	prompts pace.Allowance
}

func (m *Mailbox) saveLater() {
	if u := &m.unsaved; !u.pending {
		u.pending, u.since = true, m.env.Now()
		m.saves.By(u.since + saveStep)
	}
}

func (m *Mailbox) saveRunLater() {
	m.unsaved.taken++
	m.saveLater()
}

// savePromptly is for a lane that is awaited, though by no call on this host.
func (m *Mailbox) savePromptly() {
	if u, now := &m.unsaved, m.env.Now(); !u.urgent {
		u.urgent = true
		m.saves.By(now + u.prompts.Wait(now, saveStep, promptBurst))
		u.prompts.Spend(now, saveStep)
	}
}

func (m *Mailbox) saveOut(s *outStream) {
	if !s.unsaved {
		s.unsaved = true
		m.unsaved.outStreams = append(m.unsaved.outStreams, s)
		m.saveLater()
	}
}

func (m *Mailbox) saveIn(s *inStream) {
	if !s.unsaved {
		s.unsaved = true
		m.unsaved.inStreams = append(m.unsaved.inStreams, s)
		m.saveLater()
	}
}

func (m *Mailbox) release(r *run, deletes *[]uint64) {
	m.buffers.Keep(r.buffer)
	r.done, r.payloads.data, r.buffer = true, nil, nil
	if r.stored {
		*deletes = append(*deletes, r.id)
		m.saveLater()
	}
}

// Sync calls done once all that has been sent and confirmed is on disk.
func (m *Mailbox) Sync(done func(error)) {
	for _, r := range m.unsaved.outRuns {
		r.stream.lane.awaited = true
	}
	m.SyncConfirms(done)
}

// SyncConfirms calls done once all that has been confirmed is on disk. It waits for no other work.
func (m *Mailbox) SyncConfirms(done func(error)) {
	m.unsaved.waiters, m.unsaved.urgent = append(m.unsaved.waiters, done), true
	m.saves.By(m.env.Now())
}

func (m *Mailbox) saveIfDue() {
	u, now := &m.unsaved, m.env.Now()
	if due := u.since + time.Duration(min(u.taken, busyRuns))*saveStep + 2*m.hold(); now < due && !u.urgent {
		m.saves.By(due)
		return
	}
	takenBy := now
	if u.taken >= busyRuns || u.urgent && u.taken > 1 || m.hold() > 0 {
		takenBy -= m.writeAfter()
	}
	waiters := u.waiters
	u.waiters, u.pending, u.urgent, u.taken = nil, false, false, min(u.taken, 2*busyRuns)/2
	m.save(takenBy, waiters)
	if len(u.outRuns)+len(u.inRuns) > 0 {
		m.saveLater()
	}
}

// save writes what has changed, with the runs that are awaited or were taken by some time.
func (m *Mailbox) save(takenBy time.Duration, waiters []func(error)) {
	u := &m.unsaved
	if err := m.env.Disk.Err(); err != nil {
		// Messages still flow from memory, where they are bounded. Only the promises stop.
		u.outRuns = slices.DeleteFunc(u.outRuns, func(r *outRun) bool { return r.done })
		u.inRuns = slices.DeleteFunc(u.inRuns, func(r *inRun) bool { return r.done })
		m.retrySave()
		tellAll(waiters, err)
		return
	}
	var outRuns []*outRun
	var inRuns []*inRun
	u.outRuns = slices.DeleteFunc(u.outRuns, func(r *outRun) bool {
		due := r.takenAt <= takenBy || r.stream.lane.awaited
		if due && !r.done {
			outRuns = append(outRuns, r)
		}
		return due || r.done
	})
	u.inRuns = slices.DeleteFunc(u.inRuns, func(r *inRun) bool {
		due := r.takenAt <= takenBy || r.stream.lane.awaited
		if due && !r.done {
			inRuns = append(inRuns, r)
		}
		return due || r.done
	})
	m.write(outRuns, inRuns)
	if len(outRuns)+len(inRuns)+len(waiters) == 0 {
		return // Nothing is promised on the strength of the other writes.
	}
	m.env.Disk.Sync(func(err error) {
		if err == nil {
			m.synced(outRuns, inRuns)
		} else {
			u.outRuns, u.inRuns = append(outRuns, u.outRuns...), append(inRuns, u.inRuns...)
			m.retrySave()
		}
		tellAll(waiters, err)
	})
}

func (m *Mailbox) retrySave() {
	m.unsaved.pending = true
	m.saves.By(m.env.Now() + retryPause)
}

func tellAll(waiters []func(error), err error) {
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrDisk, err)
	}
	for _, done := range waiters {
		done(err)
	}
}

func (m *Mailbox) synced(outRuns []*outRun, inRuns []*inRun) {
	for _, r := range outRuns {
		r.synced = true
		if !r.done {
			r.stream.tell()
		}
		if r.prompt {
			m.hurry(m.tells)
		}
	}
	for _, r := range inRuns {
		if s := r.stream; !r.done && r.blank == 0 {
			r.synced = true
			s.statusDue(m.peerOf(s.From))
		}
		if r.prompt && r.lone {
			m.hurryAnswer(r.stream)
		}
	}
}
