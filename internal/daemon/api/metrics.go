package api

import (
	"context"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var classNames = [core.NumClasses]string{"proof", "round", "message", "audit"}

// metrics serves Prometheus. Only rounds are counted as they happen; the rest is read at each scrape.
type metrics struct {
	server    *Server
	rounds    *prometheus.CounterVec
	undecided *prometheus.CounterVec
	latency   *prometheus.HistogramVec
	// lasting is made at the first scrape, so that a host which nobody scrapes pays nothing for it.
	lasting func() *prometheus.Registry
}

func newMetrics(s *Server) *metrics {
	m := &metrics{
		server: s,
		rounds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "qmesh_rounds_total", Help: "Rounds by result: saved, late, failed or overdue. An overdue round counts again when it ends.",
		}, []string{"authority", "result"}),
		undecided: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "qmesh_rounds_undecided_total", Help: "Rounds that were saved with no winner.",
		}, []string{"authority"}),
		latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "qmesh_round_deadline_share", Help: "Time from a saved round's opening until this host knew it, over the time to its deadline.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.2, 0.4, 0.6, 0.8, 1},
		}, []string{"authority"}),
	}
	m.lasting = sync.OnceValue(func() *prometheus.Registry {
		registry := prometheus.NewRegistry()
		registry.MustRegister(m.rounds, m.undecided, m.latency, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
		return registry
	})
	return m
}

// count counts the rounds of every authority, but for those from before this host started.
func (m *metrics) count(n *node.Node) {
	m.server.watch.Marked.Watch(func(r watch.Marked) {
		if n.Env.Wall().Sub(r.Opened) > n.Env.Now() {
			return
		}
		spec, result := &n.Env.Manifest().Authorities[r.Authority], r.State.String()
		if r.Late {
			result = "late"
		}
		m.rounds.WithLabelValues(spec.Name, result).Inc()
		if r.Undecided {
			m.undecided.WithLabelValues(spec.Name).Inc()
		}
		if r.State == round.Saved {
			m.latency.WithLabelValues(spec.Name).Observe(r.Took.Seconds() / spec.Deadline.Seconds())
		}
	})
}

func (m *metrics) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	read, err := m.read(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	now := prometheus.NewRegistry()
	now.MustRegister(read)
	promhttp.HandlerFor(prometheus.Gatherers{m.lasting(), now}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

func (m *metrics) read(ctx context.Context) (readings, error) {
	s := m.server
	if err := s.look(ctx, (*watch.Watch).HeardEnough); err != nil {
		return nil, err
	}
	status, err := s.status(ctx, 1)
	if err != nil {
		return nil, err
	}
	read, err := onLoop(ctx, s, func(n *node.Node) (read readings, _ error) {
		read.addFaults(survey{node: n, watch: s.watch})
		read.addOpeners(survey{node: n, watch: s.watch})
		read.addHandovers(n)
		read.addConflicts(survey{node: n, watch: s.watch})
		read.addTraffic(n)
		read.addNeighbours(n)
		read.addSuspects(s.survey(n))
		read.addReleases(n)
		return read, nil
	})
	read.add("api_bad_credentials_total", "Calls that were refused for a credential that belongs to nobody.", float64(s.bad.count.Load()))
	read.add("api_over_share_total", "Calls, connections and answers that were refused because their caller was past its share.", float64(s.shares.refusals()))
	read.addStatus(status)
	read.addShedding(s.shedding())
	for _, a := range status.GetAuthorities() {
		read.addAuthority(a, status.GetTaken().AsTime())
		// A series that first appears at 1 would hide the first failure from increase().
		m.undecided.WithLabelValues(a.GetName())
		for _, result := range []string{"saved", "late", "failed", "overdue"} {
			m.rounds.WithLabelValues(a.GetName(), result)
		}
	}
	return read, err
}

// readings is one scrape's values.
type readings []prometheus.Metric

func (readings) Describe(chan<- *prometheus.Desc) {}

func (r readings) Collect(out chan<- prometheus.Metric) {
	for _, metric := range r {
		out <- metric
	}
}

// add adds a counter if the name ends in "_total", and else a gauge. label has the names of its labels, and then their values.
func (r *readings) add(name, help string, value float64, label ...string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	names, values := label[:len(label)/2], label[len(label)/2:]
	*r = append(*r, prometheus.MustNewConstMetric(prometheus.NewDesc("qmesh_"+name, help, names, nil), kind, value, values...))
}

func oneIf(so bool) float64 {
	if so {
		return 1
	}
	return 0
}

func (r *readings) addStatus(s *qmeshv1.StatusResponse) {
	r.add("ready", "1 if this host is able to vote.", oneIf(s.GetReadiness().GetReady()))
	r.add("concerns", "The things that this host's status says need attention.", float64(len(s.GetConcerns())))
	r.add("manifest", "The number of the newest manifest held.", float64(s.GetManifest()))
	r.add("links", "This host's links in the manifest.", float64(s.GetLinks()))
	r.add("links_up", "This host's links that are connected.", float64(s.GetLinksUp()))
	r.add("mesh_links_down", "Links anywhere that are down between running hosts.", float64(len(s.GetLinksDown())))
	for _, link := range s.GetLinksDown() {
		r.add("link_down", "1 for each link that is down between running hosts.", 1, "a", "b", link.GetA(), link.GetB())
	}
	for _, host := range s.GetAvoided() {
		r.add("host_avoided", "1 for each host that the manifest has routes go round.", 1, "host", host)
	}
	days := math.Inf(1)
	if s.DiskDaysLeft != nil {
		days = s.GetDiskDaysLeft()
	}
	r.add("disk_days_left", "How long this host's disk lasts at the present rate. Infinite while what it holds is not growing.", days)
	hosts := map[qmeshv1.HostView_State]int{}
	for _, host := range s.GetTroubled() {
		hosts[host.GetState()]++
		r.add("host_state", "1 for each host that is not ok.", 1, "host", "state", host.GetName(), stateLabel(host.GetState()))
		if host.GetDown() {
			hosts[qmeshv1.HostView_STATE_DOWN]++
		}
		if state := host.GetState(); state == qmeshv1.HostView_STATE_CONFINED || state == qmeshv1.HostView_STATE_REMOVED {
			r.add("host_quarantined", "1 for each host that this one holds a proof against.", 1, "host", host.GetName())
		}
	}
	for state := qmeshv1.HostView_STATE_SUSPECT; state <= qmeshv1.HostView_STATE_AGENTS_SILENT; state++ {
		r.add("hosts", "Hosts in each state other than ok, as this host sees them.", float64(hosts[state]), "state", stateLabel(state))
	}
}

func stateLabel(state qmeshv1.HostView_State) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "STATE_"))
}

func (r *readings) addSuspects(hosts survey) {
	m := hosts.node.Env.Manifest()
	for _, found := range hosts.suspects.Suspects {
		if hosts.node.Quarantine.Quarantined(found.Host) {
			continue
		}
		name := m.Hosts[found.Host].Name
		r.add("suspect_level", "For each suspect of the last day: 0 ended, 1 seen once, 2 repeated, 3 confirmed.", float64(found.Level), "host", name)
		r.add("suspect_reporters", "The hosts that have reported it in the last day.", float64(len(found.Reports)), "host", name)
		r.add("suspect_age_seconds", "How long ago it was last seen to do harm.", hosts.node.Env.Wall().Sub(found.Last).Seconds(), "host", name)
	}
	for _, accuser := range hosts.suspects.Accusers {
		r.add("accuser_alone", "For each host that names over eight suspects: how many of those only such hosts name.", float64(accuser.Alone), "host", m.Hosts[accuser.Host].Name)
	}
}

func (r *readings) addNeighbours(n *node.Node) {
	for _, host := range n.Env.Manifest().Neighbours(n.Env.Self) {
		name, sent := n.Env.Manifest().Hosts[host].Name, n.Relay.Conduct(host)
		r.add("neighbour_up", "1 if this host hears the neighbour.", oneIf(n.Watch.Hears(host)), "neighbour", name)
		r.add("neighbour_bytes_total", "Bytes received from the neighbour.", float64(sent.Bytes), "neighbour", name)
		r.add("neighbour_packets_total", "Packets received from the neighbour.", float64(sent.Packets), "neighbour", name)
		r.add("neighbour_junk_total", "Its frames that were refused, and its packets that were replays or for no port.", float64(sent.Refused+sent.Replayed+sent.Stray), "neighbour", name)
	}
}

func (r *readings) addFaults(hosts survey) {
	for _, kind := range faults {
		r.add("hosts_with_fault", "Hosts anywhere that report a fault of their own.", float64(len(hosts.withFault(kind.fault))), "fault", kind.label)
	}
	r.add("hosts_unsettled", "Hosts whose earlier key is proved guilty, and that have been neither readmitted nor revoked since.", float64(len(hosts.unsettled())))
	twinAge := math.Inf(1)
	for _, twin := range hosts.node.Presence.Twins() {
		if !twin.Bygone {
			twinAge = hosts.node.Env.Wall().Sub(twin.Received).Seconds()
		}
	}
	r.add("twin_alarm_age_seconds", "How long ago this host learned of its newest twin alarm.", twinAge)
	r.add("mesh_clocks_apart", "Pairs of neighbours whose clocks differ, with neither outvoted.", float64(len(hosts.watch.ClocksApart())))
}

func (r *readings) addOpeners(hosts survey) {
	for _, a := range hosts.node.Env.Manifest().Authorities {
		if a.Retired || !hosts.watch.Informed() {
			continue
		}
		var running float64
		for _, host := range a.Openers {
			running += oneIf(hosts.watch.CanOpen(host))
		}
		r.add("authority_openers", "The hosts that may open the authority's rounds, and are within reach, not quarantined and able to. Absent while this host cannot tell.", running, "authority", a.Name)
	}
}

func (r *readings) addHandovers(n *node.Node) {
	for id, a := range n.Env.Manifest().Authorities {
		if !a.Retired {
			waits := n.Rounds.Terms.HandoverWaits(manifest.AuthorityID(id))
			r.add("authority_handover_waits", "1 until this host has seen the authority's newest term begin.", oneIf(waits), "authority", a.Name)
		}
	}
}

func (r *readings) addAuthority(a *qmeshv1.AuthorityView, now time.Time) {
	add := func(name, help string, value float64) {
		r.add("authority_"+name, help, value, "authority", a.GetName())
	}
	if !a.GetSpareUnknown() {
		add("spare_hosts", "How many more voting hosts the authority can lose; negative without a quorum. Absent while this host cannot tell.", float64(a.GetSpare()))
	}
	add("quiet", "1 if the authority's rounds came regularly, and have stopped.", oneIf(a.GetQuiet()))
	add("silent_agents", "Agents that have not voted on the last four motions that their hosts showed them, or that no longer listen for motions.", float64(len(a.GetSilentAgents())))
	for _, last := range a.GetMarks() {
		add("last_round_age_seconds", "Time since the authority's last round opened.", now.Sub(last.GetOpened().AsTime()).Seconds())
		add("last_round_saved", "1 if that round was saved.", oneIf(last.GetState() == qmeshv1.State_STATE_SAVED))
	}
}

func (r *readings) addTraffic(n *node.Node) {
	stats, audits, mail := n.Relay.Stats(), n.Witness.Cost(), n.Mailbox.Usage()
	r.add("log_blocks_total", "Blocks that this host has signed.", float64(stats.Blocks))
	r.add("link_sent_bytes_total", "Bytes sent to neighbours.", float64(stats.BytesSent))
	r.add("link_received_bytes_total", "Bytes received from neighbours.", float64(stats.BytesReceived))
	r.add("frames_refused_total", "Frames that were malformed, badly signed or out of order.", float64(stats.FramesRefused))
	for class, name := range classNames {
		r.add("packets_sent_total", "Packets sent, once for each link.", float64(stats.Sent[class].Packets), "class", name)
		r.add("packets_relayed_total", "The packets sent that came from other hosts.", float64(stats.Relayed[class].Packets), "class", name)
	}
	for cause, count := range map[string]uint64{
		"stale": stats.Stale, "queue_full": stats.Overflowed, "link_down": stats.Unroutable, "invalid": stats.Rejected,
		"replay": stats.Replayed, "rate_limit": stats.Limited, "quarantine": stats.Contained,
	} {
		r.add("packets_dropped_total", "Packets dropped.", float64(count), "cause", cause)
	}
	r.add("round_retries_total", "Times that this host, as an opener, called again for missing replies.", float64(n.Gather.Stats().Retries))
	r.add("short_of_cpu", "1 if this host leaves slots out for lack of CPU, or has done so of late.", oneIf(n.Env.ShortOfCPU()))
	r.add("overload_seconds", "How much longer all but rounds wait, because this host is short of CPU.", n.Env.Overload().Seconds())
	r.add("message_ease_seconds", "The earlier name of qmesh_overload_seconds.", n.Env.Overload().Seconds())
	r.add("route_floods_total", "Searches for a path, and answers to them, that this host flooded.", float64(n.Routes.Floods()))
	r.add("audit_seconds_total", "Time spent on witness audits.", audits.CPU.Seconds())
	r.add("audit_unanswered_total", "This host's challenges that got no answer.", float64(audits.Unanswered))
	r.add("mailbox_bytes", "Bytes of agents' messages held.", float64(mail.Outbox), "box", "out")
	r.add("mailbox_bytes", "Bytes of agents' messages held.", float64(mail.Inbox), "box", "in")
}
