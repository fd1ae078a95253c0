package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// maxConnections is above what an engine's queues hold, so a busy engine gives their more useful refusals first.
const maxConnections = 10_000

type surplusKey struct{}

// limitConnections answers 503 on a connection that s accepts while limit others are open. A tenth more may wait for
// that answer, and the rest are closed at once. A limiting listener would leave clients waiting.
func limitConnections(s *http.Server, limit int64, metrics prometheus.Registerer) {
	refused := refusedConnections(metrics)
	var open atomic.Int64
	handler, connContext, connState := s.Handler, s.ConnContext, s.ConnState
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if others := open.Add(1) - 1; others >= limit {
			refused.Inc()
			ctx = context.WithValue(ctx, surplusKey{}, true)
			if others >= limit+limit/10 {
				_ = conn.Close() // the server's first read fails, and it reports the connection closed
			}
		}
		return connContext(ctx, conn)
	}
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		if connState != nil {
			connState(conn, state)
		}
		if state == http.StateClosed || state == http.StateHijacked {
			open.Add(-1)
		}
	}
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(surplusKey{}) == nil {
			handler.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		http.Error(w, fmt.Sprintf("this node has its limit of %d connections open; try again, and have clients reuse or close theirs", limit), http.StatusServiceUnavailable)
	})
}

// refusedConnections returns the counter that a node's ports share.
func refusedConnections(metrics prometheus.Registerer) prometheus.Counter {
	refused := prometheus.NewCounter(prometheus.CounterOpts{Name: "terrace_connections_refused_total", Help: "Connections past a port's limit."})
	err := metrics.Register(refused)
	if otherPort, found := errors.AsType[prometheus.AlreadyRegisteredError](err); found {
		return otherPort.ExistingCollector.(prometheus.Counter)
	}
	return refused
}
