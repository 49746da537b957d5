package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// scrapeTimeout bounds each reader's hold on a connection.
const scrapeTimeout = 10 * time.Second

var (
	alarmMetric = prometheus.NewDesc("qmesh_gateway_output_alarms", "1 for each output whose order is missed, mismatched, conflicting, held_back or unconfirmed.",
		[]string{"alarm", "device", "at", "order"}, nil)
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
	for _, o := range g.outputs {
		g.ledger.mu.Lock()
		a := g.review(o)
		g.ledger.mu.Unlock()
		for _, kind := range a.kinds() {
			to <- prometheus.MustNewConstMetric(alarmMetric, prometheus.GaugeValue, 1, kind, o.place.Device, o.At, a.id)
		}
	}
	values := map[string]float64{"heartbeat": 0}
	if shown := g.shown.Load(); shown != nil {
		values = *shown
	}
	for name, value := range values {
		to <- prometheus.MustNewConstMetric(healthMetric, prometheus.GaugeValue, value, name)
	}
}
