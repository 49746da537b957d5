package api

import (
	"net/http"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

var classNames = [core.NumClasses]string{"proof", "round", "message", "audit"}

// metrics serves Prometheus. Only rounds are counted as they happen; the rest is read at each scrape.
type metrics struct {
	server  *Server
	rounds  *prometheus.CounterVec
	latency *prometheus.HistogramVec
	// lasting is made at the first scrape, so that a host which nobody scrapes pays nothing for it.
	lasting func() *prometheus.Registry
}

func newMetrics(s *Server) *metrics {
	m := &metrics{
		server: s,
		rounds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "qmesh_rounds_total", Help: "Rounds by result: saved, late, failed or overdue. An overdue round counts again when it ends.",
		}, []string{"authority", "result"}),
		latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "qmesh_round_deadline_share", Help: "Time from a saved round's opening until this host knew it, over the time to its deadline.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.2, 0.4, 0.6, 0.8, 1},
		}, []string{"authority"}),
	}
	m.lasting = sync.OnceValue(func() *prometheus.Registry {
		registry := prometheus.NewRegistry()
		registry.MustRegister(m.rounds, m.latency, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
		return registry
	})
	return m
}

func (m *metrics) watch(n *node.Node) {
	n.Rounds.Results.Watch(func(r round.Result) {
		// Left out: history that is copied back, and a failure that will be reported again with its certificate.
		if n.Env.Wall().Sub(r.Motion.Opened) > n.Env.Now() || (r.State == round.Failed && r.Record == nil) {
			return
		}
		result := r.State.String()
		if r.Late {
			result = "late"
		}
		m.rounds.WithLabelValues(r.Electorate.Name, result).Inc()
		if r.State == round.Saved {
			m.latency.WithLabelValues(r.Electorate.Name).Observe(r.Learned.Sub(r.Motion.Opened).Seconds() / r.Electorate.Deadline.Seconds())
		}
	})
}

func (m *metrics) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	read, err := onLoop(r.Context(), m.server, func(n *node.Node) (read readings, _ error) {
		status := statusOf(n)
		for _, authority := range status.GetAuthorities() {
			// A series that first appears at 1 would hide the first failure from increase().
			for _, result := range []string{"saved", "late", "failed", "overdue"} {
				if authority.GetFollowed() {
					m.rounds.WithLabelValues(authority.GetName(), result)
				}
			}
		}
		read.addStatus(status)
		read.addTraffic(n)
		read.add("api_bad_credentials_total", "Calls that were refused for a credential that belongs to nobody.", float64(m.server.bad.count.Load()))
		read.add("api_over_share_total", "Calls, connections and answers that were refused because their caller was past its share.", float64(m.server.shares.refusals()))
		return read, nil
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	now := prometheus.NewRegistry()
	now.MustRegister(read)
	promhttp.HandlerFor(prometheus.Gatherers{m.lasting(), now}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// readings is one scrape's values.
type readings []prometheus.Metric

func (readings) Describe(chan<- *prometheus.Desc) {}

func (r readings) Collect(out chan<- prometheus.Metric) {
	for _, metric := range r {
		out <- metric
	}
}

// add adds a counter if the name ends in "_total", and else a gauge. label is nothing, or a name and a value.
func (r *readings) add(name, help string, value float64, label ...string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	names, values := label[:len(label)/2], label[len(label)/2:]
	*r = append(*r, prometheus.MustNewConstMetric(prometheus.NewDesc("qmesh_"+name, help, names, nil), kind, value, values...))
}

func (r *readings) addStatus(s *qmeshv1.StatusResponse) {
	ready := 0.0
	if s.GetReadiness().GetReady() {
		ready = 1
	}
	r.add("ready", "1 if this host is able to vote.", ready)
	r.add("manifest", "The number of the newest manifest held.", float64(s.GetManifest()))
	r.add("links", "This host's links in the manifest.", float64(s.GetLinks()))
	r.add("links_up", "This host's links that are connected.", float64(s.GetLinksUp()))
	hosts := map[qmeshv1.HostView_State]int{}
	for _, host := range s.GetTroubled() {
		hosts[host.GetState()]++
	}
	for state := qmeshv1.HostView_STATE_SUSPECT; state <= qmeshv1.HostView_STATE_RETIRED; state++ {
		r.add("hosts", "Hosts in each state other than ok, as this host sees them.", float64(hosts[state]), "state", strings.ToLower(strings.TrimPrefix(state.String(), "STATE_")))
	}
	for _, a := range s.GetAuthorities() {
		if a.GetFollowed() {
			r.add("authority_spare_hosts", "How many more voting hosts the authority can lose; negative without a quorum.", float64(a.GetSpare()), "authority", a.GetName())
		}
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
		"queue_full": stats.Overflowed, "link_down": stats.Unroutable, "invalid": stats.Rejected,
		"replay": stats.Replayed, "rate_limit": stats.Limited, "quarantine": stats.Contained,
	} {
		r.add("packets_dropped_total", "Packets dropped.", float64(count), "cause", cause)
	}
	r.add("round_retries_total", "Times that this host, as an opener, called again for missing replies.", float64(n.Gather.Stats().Retries))
	r.add("message_ease_seconds", "How much longer messages wait for a batch, because this host is short of CPU.", n.Env.Overload().Seconds())
	r.add("route_floods_total", "Searches for a path, and answers to them, that this host flooded.", float64(n.Routes.Floods()))
	r.add("audit_seconds_total", "Time spent on witness audits.", audits.CPU.Seconds())
	r.add("audit_unanswered_total", "This host's challenges that got no answer.", float64(audits.Unanswered))
	r.add("mailbox_bytes", "Bytes of agents' messages held.", float64(mail.Outbox), "box", "out")
	r.add("mailbox_bytes", "Bytes of agents' messages held.", float64(mail.Inbox), "box", "in")
}
