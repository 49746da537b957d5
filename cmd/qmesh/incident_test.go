package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// inquest reports on the relay e. That has a part in no authority, so no missing round can show that a source is behind.
type inquest struct {
	*hosttest.Mesh
	t *testing.T
	// archives holds a folder for each host.
	archives string
}

// withInquest starts the voters a to d, and the hosts of some more links.
func withInquest(t *testing.T, links string, story func(inquest)) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		body := sim.Layout("a-b b-c c-d d-a " + links)
		body.Authorities[0].Voters, body.Issued = body.Authorities[0].Voters[:4], time.Now()
		q := inquest{hosttest.Start(t, body), t, t.TempDir()}
		q.settle()
		story(q)
	})
}

func (inquest) settle() { time.Sleep(20 * time.Second) }

func (q inquest) convictTheRelay() {
	q.reportTheRelay()
	q.settle()
}

func (q inquest) reportTheRelay() {
	forged := &tally.Ballot{Slot: tally.Slot{Term: 1, Number: q.Chain.Latest().Authorities[0].SlotAt(time.Now())}}
	q.Do("e", func(n *node.Node) { forged.Sign(n.Env.Sign) })
	q.Do("a", func(n *node.Node) { n.Quarantine.Report(tally.Forgery(&forged.Statement)) })
}

// archive has a host add to its archive, and returns the flags of a report from that, up to just before the run.
func (q inquest) archive(host string) string {
	q.t.Helper()
	folder, until := q.archives+"/"+host, time.Now().Add(-time.Second).Format(time.RFC3339)
	if err := refusalOf("archive %s --dir %s", folder, q.Folder(host)); err != nil && !errors.Is(err, needsAttention) {
		q.t.Fatal(err)
	}
	return "--until " + until + " --archive " + folder + " --network " + q.Chain.Latest().NetworkID().String()
}

func (q inquest) want(source string, verdict error, words string) {
	q.t.Helper()
	if said, err := typed("incident e --since 1999-01-01 --out %s/out %s", q.t.TempDir(), source); !errors.Is(err, verdict) || !strings.Contains(said, words) {
		q.t.Errorf("with %s: want %v and %q, got %v:\n%s", source, verdict, words, err, said)
	}
}

// wantAt asks a host, and an archive that it writes.
func (q inquest) wantAt(host string, verdict error, words string) {
	q.t.Helper()
	q.want("--dir "+string(q.Folder(host)), verdict, words)
	q.want(q.archive(host), verdict, words)
}

// wantNoClearingSoon asks all through the seconds in which no host has reported its lost links yet.
func (q inquest) wantNoClearingSoon(host string) {
	q.t.Helper()
	for range 50 {
		time.Sleep(200 * time.Millisecond)
		q.want("--dir "+string(q.Folder(host)), needsAttention, "may lack proofs")
	}
}

func TestHostThatIsCutOffClearsNobodyAndNorDoesItsArchive(t *testing.T) {
	withInquest(t, "a-e c-f f-g g-h", func(q inquest) {
		q.wantAt("g", nil, "alarms: 0.")
		q.Stop("f")
		q.convictTheRelay()
		q.wantAt("g", needsAttention, "a, b, c, d, f")
		q.wantAt("a", nil, "alarms: 1.")
		q.Start("f")
		q.settle()
		q.wantAt("g", nil, "alarms: 1.")
	})
}

func TestHostThatWasCutOffJustAfterARollCallClearsNobody(t *testing.T) {
	withInquest(t, "a-e c-f f-g g-h", func(q inquest) {
		source := "--dir " + string(q.Folder("h"))
		q.want(source, nil, "alarms: 0.")
		q.Stop("f")
		q.reportTheRelay()
		q.want(source, needsAttention, "may lack proofs")
	})
}

func TestHostThatStartsWhileCutOffClearsNobody(t *testing.T) {
	withInquest(t, "a-e c-f f-g g-h", func(q inquest) {
		for _, host := range []string{"f", "g", "h"} {
			q.Stop(host)
		}
		q.convictTheRelay()
		q.Start("g")
		q.Start("h")
		q.wantNoClearingSoon("h")
	})
}

func TestHostWhoseNeighbourHasJustComeBackClearsNobody(t *testing.T) {
	withInquest(t, "a-e c-f f-g g-h", func(q inquest) {
		q.Stop("g")
		q.Stop("f")
		q.convictTheRelay()
		q.Start("g")
		q.wantNoClearingSoon("h")
	})
}

func TestHostBehindTheAccusedDoesNotClearIt(t *testing.T) {
	for name, links := range map[string]string{"by the manifest": "a-e e-f c-g", "since its other way is down": "a-e e-f f-g g-c"} {
		t.Run(name, func(t *testing.T) {
			withInquest(t, links, func(q inquest) {
				if strings.Contains(links, "f-g") {
					q.wantAt("f", nil, "alarms: 0.")
					q.Stop("g")
					q.settle()
				}
				q.wantAt("f", needsAttention, "only through e")
			})
		})
	}
}

func TestAnotherCulpritClearsNobodyAndNorDoesItsArchive(t *testing.T) {
	withInquest(t, "a-e", func(q inquest) {
		early := q.archive("c")
		q.want(early, nil, "alarms: 0.")
		q.Convict("c", "c")
		q.Convict("c", "a")
		q.settle()
		q.wantAt("c", needsAttention, "c is in quarantine itself")
		q.wantAt("a", nil, "alarms: 0.")
		if err := refusalOf("archive %s/c --dir %s", q.archives, q.Folder("a")); err != nil {
			q.t.Fatal(err)
		}
		q.want(early, needsAttention, "whatever c has left out")
	})
}
