package wire

import (
	"context"

	"golang.org/x/time/rate"
)

// Paced is a Transport that spreads a burst of calls over time. Hundreds sent in one instant overflow
// the queues on the way, and their retransmissions, being in step, do so again.
type Paced struct {
	Transport
	Limiter *rate.Limiter
}

// RoundTrip implements Transport.
func (p Paced) RoundTrip(ctx context.Context, to Peer, method string, request []byte) ([]byte, error) {
	if err := p.Limiter.Wait(ctx); err != nil {
		return nil, err
	}
	return p.Transport.RoundTrip(ctx, to, method, request)
}
