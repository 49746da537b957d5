package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestEveryDoctoredMessageIsCaught(t *testing.T) {
	tooltest.Slow(t)
	type deliver = func([]byte)
	payload := func(s *story, n int) []byte { return s.plan.AppendPayload(nil, 0, n) }
	report := func(fate history.Fate) func(*story, deliver) {
		return func(s *story, _ deliver) { s.recorder.Told(0, fate, 5, 1, 15*second) }
	}
	const (
		senderKilled   = "[[event]]\nat = \"12s\"\ndo = \"kill\"\nhosts = [\"1\"]\n"
		senderIntrudes = "[[event]]\nat = \"1s\"\ndo = \"flood\"\nhosts = [\"1\"]\n"
	)
	// Each case decides what happens in place of delivering message 5 of flow 0, which starts at host 1.
	for name, c := range map[string]struct {
		doctor       func(*story, deliver)
		events, sets string
		broken       []string
		figure       string
	}{
		"lost":                           {func(*story, deliver) {}, "", "", []string{"M2"}, "messages.lost"},
		"lost though consumed":           {report(history.Consumed), "", "", []string{"M2"}, "messages.lost"},
		"lost in a crash":                {func(*story, deliver) {}, senderKilled, "", []string{"M2"}, "messages.lost"},
		"lost by an intruder at one end": {func(*story, deliver) {}, senderIntrudes, "", nil, ""},
		"duplicated":                     {func(s *story, d deliver) { d(payload(s, 5)); d(payload(s, 2)) }, "", "", []string{"M1"}, "messages.duplicated"},
		"altered": {func(s *story, d deliver) {
			bad := payload(s, 5)
			bad[len(bad)-1]++
			d(bad)
			d(payload(s, 5))
		}, "", "", []string{"M1"}, "messages.altered"},
		"cut short": {func(s *story, d deliver) { d(payload(s, 5)[:3]); d(payload(s, 5)) }, "", "", []string{"M1"}, "messages.altered"},
		"misdelivered": {func(s *story, d deliver) {
			d(s.plan.AppendPayload(nil, 1, 5))
			d(payload(s, 5))
		}, "", "", []string{"M1"}, "messages.altered"},
		"given up on a healthy path":      {report(history.Undeliverable), "", "", []string{"M2"}, "messages.owed_missed"},
		"given up without a path":         {report(history.Undeliverable), senderKilled, "", nil, ""},
		"given up on a path with no room": {report(history.Undeliverable), "", "mesh.link_rate=1kbit", nil, ""},
		"denied, but delivered": {func(s *story, d deliver) {
			report(history.NeverArrived)(s, d)
			d(payload(s, 5))
		}, senderKilled, "", []string{"M2"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, smallMesh+lightTraffic+c.events, strings.Fields(c.sets)...)
			s.playMessages(func(n int, d deliver) {
				if n == 5 {
					c.doctor(s, d)
				} else {
					d(payload(s, n))
				}
			})
			want := figures{}
			if c.figure != "" {
				want[c.figure] = 1
			}
			s.want(s.judge(), c.broken, want)
		})
	}
}

func TestSwappedMessagesAreCaught(t *testing.T) {
	s := newStory(t, smallMesh+lightTraffic)
	s.playMessages(func(n int, deliver func([]byte)) {
		if n == 4 || n == 5 {
			n ^= 1
		}
		deliver(s.plan.AppendPayload(nil, 0, n))
	})
	s.want(s.judge(), []string{"M1"}, figures{"messages.reordered": 1, "messages.lost": 0, "messages.duplicated": 0})
}

func TestFlowRecoveryCountsOnlyTimeWithAHealthyPath(t *testing.T) {
	s := newStory(t, smallMesh+lightTraffic+event("4s", "partition", "hosts = [\"1\"]\nfor = \"6s\""), "traffic.logged_per_host=100")
	flow := s.plan.Flows[0]
	s.playMessages(func(n int, deliver func([]byte)) {
		if payload, due := s.plan.AppendPayload(nil, 0, n), s.plan.Due(0, n); due > 4*second && due < 10700*milli {
			s.recorder.Received(flow.From, flow.To, payload, 10700*milli)
		} else {
			deliver(payload)
		}
	})
	s.want(s.judge(), nil, figures{"routing.recover_ms": 700})
}

func TestCostsCoverTheMeasuredRunAcrossRestarts(t *testing.T) {
	s := newStory(t, smallMesh+event("10s", "kill", `hosts = ["26"]`))
	r := s.judge(func(r *history.Record) {
		r.LabCPU = 10 * second
		for at := -2 * second; at <= 22*second; at += 2 * second {
			n := int64(at/second) + 100 // The counts were already high when the run began.
			r.Usage = append(r.Usage, history.Usage{At: at, CPU: time.Duration(n) * 100 * milli, RSS: 30 << 20, DiskBytes: 50 * n, LinkBytes: 1000 * n,
				KernelDiskBytes: 70 * n, Emulation: time.Duration(n) * 20 * milli, Queued: time.Duration(n) * 40 * milli})
			votes := 10*n + 20*max(0, n-114)
			r.Counters = append(r.Counters, history.Counters{At: at, VoteBytes: votes, Ballots: n, LinkBytes: 1000 * n, AuditBytes: 50 * n, AuditCPU: time.Duration(n) * 8 * milli})
		}
		r.Usage = append(r.Usage,
			history.Usage{Host: 1, Process: 1, At: 0, CPU: 9 * second}, history.Usage{Host: 1, Process: 1, At: 5 * second, CPU: 12 * second},
			history.Usage{Host: 1, Process: 2, At: 20 * second, CPU: 3 * second, RSS: 50 << 20})
	})
	s.want(r, nil, figures{
		"cost.cpu_per_host": 0.2, "cost.cpu_busiest_host": 0.3, "cost.cpu_worst_period": 0.8, "cost.machine_worst_period": 1.05, "cost.cpu_ms_per_round": 800, "cost.bytes_per_round": 2000,
		"cost.rss_mib.p50": 30, "cost.rss_mib.max": 50, "cost.disk_bytes_per_s.max": 50, "cost.lab_cpu": 0.5,
		"cost.kernel_disk_bytes_per_s.max": 70, "cost.emulation_share": 0.05, "cost.queued_share": 0.4,
		"cost.audit_cpu_share": 0.02, "cost.audit_byte_share": 0.05,
		"routing.busiest_before": 20, "routing.busiest_after": 60, "routing.pile_up": 3,
	})
	if !strings.Contains(r.Invalid, "The CPU was full") {
		t.Errorf("invalid: %q", r.Invalid)
	}
	if v := r.Figures["routing.vs_shortest"]; v < 2.0/29 || v > 1 {
		t.Errorf("2 ballots are %v of what the busiest relay carries on shortest paths", v)
	}
}

// BenchmarkJudgeFullRun leaves out the signatures, which cost a few milliseconds a tally and are checked in parallel.
func BenchmarkJudgeFullRun(b *testing.B) {
	text := "duration = \"120s\"\nmesh.topology = \"../topologies/grid800.csv\"\n"
	for i := range 10 {
		text += event(fmt.Sprintf("%ds", 10*i+5), "kill", "count = 5\nfor = \"3s\"")
	}
	s := newStory(b, text)
	var record *history.Record
	s.judge(func(r *history.Record) { record = r })
	for b.Loop() {
		Run(s.plan, record, s)
	}
}
