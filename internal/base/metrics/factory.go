package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Factory defines metrics during package initialization, and ServeMetrics registers them. A registration starts
// a goroutine, which every client and every supervisor of a command would otherwise wait for when it starts.
var Factory = promauto.With(definitions)

var definitions = &definitionList{}

// definitionList implements the only method of prometheus.Registerer that promauto calls.
type definitionList struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

func (l *definitionList) MustRegister(collectors ...prometheus.Collector) {
	l.collectors = append(l.collectors, collectors...)
}
