package gateway

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// scrapeTimeout bounds each reader's hold on a connection.
const scrapeTimeout = 10 * time.Second

var (
	alarmMetric = prometheus.NewDesc("qmesh_gateway_output_alarms", "1 for each output whose order is missed, mismatched, conflicting, held_back or unconfirmed.",
		[]string{"alarm", "device", "at", "order"}, nil)
	outputMetric = prometheus.NewDesc("qmesh_gateway_output", "Each breaker's or level's position, where 1 is open, and whether it has a permit or a hold, or is left to another gateway.",
		[]string{"output", "state"}, nil)
	questionMetric = prometheus.NewDesc("qmesh_gateway_question", "1 for each question, with a digest of its options and validity. An authority's gateways must agree on it.",
		[]string{"network", "authority", "question", "terms"}, nil)
	healthMetric = prometheus.NewDesc("qmesh_gateway_health", "The gateway's health points.", []string{"point"}, nil)
)

func (g *Gateway) serveMetrics(ctx context.Context) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(g.collect))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Addr: g.metrics, Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // ListenAndServe gives the error.
	return server.ListenAndServe()
}

func (g *Gateway) collect(to chan<- prometheus.Metric) {
	var metrics []prometheus.Metric
	gauge := func(what *prometheus.Desc, value float64, labels ...string) {
		metrics = append(metrics, prometheus.MustNewConstMetric(what, prometheus.GaugeValue, value, labels...))
	}
	g.locked(func() {
		for _, o := range g.outputs {
			for _, a := range g.alarms(o) {
				c, _ := o.commandFor(a.Task)
				gauge(alarmMetric, 1, a.Kind, c.device, c.At, strings.ToValidUTF8(a.Task.ID, "?"))
			}
			gauge(outputMetric, flag(o.Permit != nil), o.name, "permit")
			gauge(outputMetric, flag(o.Hold() != nil || o.StepHold() != nil), o.name, "hold")
			gauge(outputMetric, flag(o.standby), o.name, "standby")
			if r := o.reading(); r.Known {
				gauge(outputMetric, r.Level*o.sign+0, o.name, "position")
			}
		}
	})
	for _, q := range g.questions {
		gauge(questionMetric, 1, g.mesh.Network, g.mesh.Authority, q.name, q.terms())
	}
	values := map[string]float64{"heartbeat": 0}
	if shown := g.shown.Load(); shown != nil {
		values = *shown
	}
	for name, value := range values {
		gauge(healthMetric, value, name)
	}
	for _, m := range metrics {
		to <- m
	}
}
