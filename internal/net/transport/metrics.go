package transport

import (
	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
)

var refusedConnectionCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "allstop_connections_refused_total", Help: "Connections refused for their certificate, role or protocol version.",
})
