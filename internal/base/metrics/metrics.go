// Package metrics serves a daemon's Prometheus metrics and its health check over plain HTTP.
//
// It is the only listener without authentication, so it is off unless the operator gives an address,
// and it exposes metrics and the health check and nothing else.
package metrics

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// requestTimeout bounds how long a client can hold a connection without making progress.
const requestTimeout = 30 * time.Second

// ServeMetrics answers /metrics and /healthz on address until ctx ends, and then returns nil. With an empty
// address it returns nil at once. /healthz answers 503 with the error text if checkHealth fails.
// /metrics has the default Prometheus registry, the metrics of Factory, and collectors.
func ServeMetrics(ctx context.Context, address string, checkHealth func() error, collectors ...prometheus.Collector) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("listen for metrics: %w", err)
	}
	return serveListener(ctx, listener, checkHealth, collectors...)
}

// NewExpiryGauge returns the gauge for the expiry time of a daemon's credentials.
func NewExpiryGauge(getExpiryTime func() time.Time) prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "allstop_credentials_expiry_timestamp_seconds", Help: "Unix time at which this member's credentials expire."}
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(getExpiryTime().Unix()) })
}

func serveListener(ctx context.Context, listener net.Listener, checkHealth func() error, collectors ...prometheus.Collector) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(slices.Concat(definitions.collectors, collectors)...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, registry}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkHealth(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	server := &http.Server{Handler: mux, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics on %s: %w", listener.Addr(), err)
	}
	return nil
}
