package node

import (
	"context"
	"net"
	"net/http"
)

// keepLimitedWrites has a write that is past the rate_limit of --web-config get a 503. The library answers 429, and Prometheus
// drops the samples on that. It wraps the server's handler and then serves, so only BaseContext runs in time to wrap its own.
func keepLimitedWrites(s *http.Server) {
	s.BaseContext = func(net.Listener) context.Context {
		limited := s.Handler
		s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isWrite(r) {
				w = limitedWrite{w}
			}
			limited.ServeHTTP(w, r)
		})
		return context.Background()
	}
}

type limitedWrite struct{ http.ResponseWriter }

func (w limitedWrite) WriteHeader(status int) {
	if status == http.StatusTooManyRequests {
		status = http.StatusServiceUnavailable
	}
	w.ResponseWriter.WriteHeader(status)
}
