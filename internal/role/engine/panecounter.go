package engine

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// paneCounter is a Transport that counts the bytes of the panes that come in.
type paneCounter struct {
	wire.Transport
	bytes *prometheus.CounterVec
}

func countPanes(t wire.Transport, metrics prometheus.Registerer) wire.Transport {
	bytes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "terrace_engine_pulled_bytes_total", Help: "Bytes of panes received from aggregators.",
	}, []string{"priority"})
	metrics.MustRegister(bytes)
	return paneCounter{t, bytes}
}

func (c paneCounter) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	reply, err := c.Transport.RoundTrip(ctx, to, method, request)
	if method == pull.ShardPanes.Name {
		c.bytes.WithLabelValues(schedule.PriorityOf(ctx).String()).Add(float64(len(reply)))
	}
	return reply, err
}
