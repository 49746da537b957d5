package history_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/follow"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// slowDisk counts the outcomes' rows that the loop reads while they are out of memory.
type slowDisk struct {
	core.Disk
	env    *core.Env
	cold   map[string]bool
	waited int
}

func (d *slowDisk) forget() {
	d.cold = map[string]bool{}
	for _, table := range []core.Table{"outcomes", "outcome-blocks"} {
		d.Disk.Scan(table, nil, func(key, _ []byte) bool {
			d.cold[string(table)+string(key)] = true
			return true
		})
	}
}

func (d *slowDisk) read(table core.Table, key []byte) {
	if row := string(table) + string(key); d.cold[row] {
		delete(d.cold, row)
		d.waited++
	}
}

func (d *slowDisk) Get(table core.Table, key []byte) []byte {
	d.read(table, key)
	return d.Disk.Get(table, key)
}

func (d *slowDisk) Last(table core.Table, below []byte) (key, value []byte) {
	key, value = d.Disk.Last(table, below)
	d.read(table, key)
	return key, value
}

func (d *slowDisk) Scan(table core.Table, from []byte, visit func(key, value []byte) bool) {
	d.Disk.Scan(table, from, func(key, value []byte) bool {
		d.read(table, key)
		return visit(key, value)
	})
}

func (d *slowDisk) AfterWarming(rows []core.Stretch, read func()) { d.WhenWarm(rows, read) }

func (d *slowDisk) WhenWarm(rows []core.Stretch, read func()) {
	d.env.After(100*time.Millisecond, func() {
		beside := &slowDisk{Disk: d.Disk, cold: d.cold}
		for _, s := range rows {
			more := func(key, _ []byte) bool {
				s.Most--
				return s.Most >= 0 && bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.Below) <= 0
			}
			if !s.Newest {
				beside.Scan(s.Table, s.From, more)
				continue
			}
			for key, _ := beside.Last(s.Table, s.Below); more(key, nil); {
				key, _ = beside.Last(s.Table, key)
			}
		}
		read()
	})
}

func TestTheLoopWaitsForNoRunOfOldOutcomes(t *testing.T) {
	tooltest.Slow(t)
	const host, rounds = 1, 400
	var disk *slowDisk
	body := layout(6, 4)
	body.Authorities[0].Period = 100 * time.Millisecond
	w := (&world{t: t, prepare: func(n *node.Node) {
		if n.Env.Self == host {
			disk = &slowDisk{Disk: n.Env.Disk, env: n.Env}
			n.Env.Disk = disk
		}
	}}).start(body)
	who, given := &follow.Follower{Request: follow.Request{Authorities: []string{w.spec().Name}, Results: true}, End: func(error) {}}, 0
	who.Deliver = func(events *follow.Events) bool {
		who.Cursor, given = events.Cursor, given+len(events.Results)
		return false
	}
	poll := func() {
		w.Hosts[host].Do(func(n *node.Node) { n.Feed.Attach(who) })
		w.Run(time.Second)
	}
	poll()
	first := w.open()
	for range rounds - 1 {
		w.open()
	}
	archivers := func(keep time.Duration, hosts ...manifest.HostID) {
		w.install(func(b *manifest.Body) { b.Archivers, b.ArchiveKeep = hosts, keep })
		w.Run(2 * time.Minute)
	}
	w.Run(30 * time.Second)
	var waitedIn []string
	try := func(name string, work func()) {
		disk.forget()
		disk.waited = 0
		if work(); disk.waited > 2 { // The oldest row and the newest are looked up one at a time.
			waitedIn = append(waitedIn, name)
		}
	}
	try("a follower's backlog", func() {
		for i := 0; i < 20 && given < rounds; i++ {
			poll()
		}
	})
	try("a peer's listing", func() {
		w.Hosts[5].Do(func(n *node.Node) { _ = n.Rounds.History.Slots(0, first, history.MaxSpan, func([]history.Result) {}) })
		w.Run(10 * time.Second)
	})
	try("a comparison", func() { w.Run(3 * time.Minute) })
	try("archiving", func() { archivers(0, host, 4) })
	try("pruning", func() { archivers(20*time.Second, 4, 5) })
	if len(waitedIn) > 0 || given != rounds || w.count(host) > 0 {
		t.Errorf("the loop waited in: %s. The follower got %d outcomes, and %d are unpruned", strings.Join(waitedIn, ", "), given, w.count(host))
	}
}
