package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var refusedConnectionCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "allstop_connections_refused_total", Help: "Connections refused for their certificate, role or protocol version.",
})
