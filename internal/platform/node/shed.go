package node

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// shedConnections keeps at most limit of a server's connections open. A further one takes the place of that which has
// been idle longest, and is closed if none is idle. It is for a port whose calls are all safe to repeat.
//
// Invariant 16 of docs/design.md: no number of clients takes the files that a raw node needs for its bucket.
func shedConnections(s *http.Server, limit int, metrics prometheus.Registerer) {
	shed := refusedConnections(metrics)
	var mu sync.Mutex
	var idle list.List
	// open has each connection's place in idle, or nil.
	open := map[net.Conn]*list.Element{}
	note := func(conn net.Conn, state http.ConnState) (victim net.Conn) {
		mu.Lock()
		defer mu.Unlock()
		place, isOpen := open[conn]
		if place != nil {
			idle.Remove(place)
		}
		switch {
		case state == http.StateNew && len(open) >= limit && idle.Len() == 0:
			return conn
		case state == http.StateNew:
			if len(open) >= limit {
				victim = idle.Remove(idle.Front()).(net.Conn)
				delete(open, victim)
			}
			open[conn] = nil
		case !isOpen: // It has been shed.
		case state == http.StateIdle:
			open[conn] = idle.PushBack(conn)
		case state == http.StateActive:
			open[conn] = nil
		default:
			delete(open, conn)
		}
		return victim
	}
	connState := s.ConnState
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		connState(conn, state)
		victim := note(conn, state)
		if secured, ok := victim.(*tls.Conn); ok {
			victim = secured.NetConn() // closing TLS waits for the network
		}
		if victim != nil {
			shed.Inc()
			_ = victim.Close() // its next read fails
		}
	}
}
