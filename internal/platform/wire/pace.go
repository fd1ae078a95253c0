package wire

import (
	"context"
	"net/http"
	"slices"
	"strconv"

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

const (
	// rateHeader has the bytes a second at which the caller wants the reply.
	rateHeader = "Terrace-Rate"
	// A paced reply is written in pieces. After a late timer it catches up by at most a few.
	pacedPiece, pacedBurst = 64 << 10, 256 << 10
)

type rateKey struct{}

// WithRate asks that the replies to calls made with the context be sent at so many bytes a second.
// The sender has to do it: a caller that only read slowly would still get megabytes at once, into its buffers.
func WithRate(ctx context.Context, bytesPerSecond int64) context.Context {
	return context.WithValue(ctx, rateKey{}, bytesPerSecond)
}

func sendRate(ctx context.Context, h http.Header) {
	if bytes, ok := ctx.Value(rateKey{}).(int64); ok {
		h.Set(rateHeader, strconv.FormatInt(bytes, 10))
	}
}

// writeAtRate writes a reply at the rate that its request states, if any. A caller that has gone away needs no reply.
func writeAtRate(w http.ResponseWriter, r *http.Request, body []byte) {
	bytes, _ := strconv.ParseInt(r.Header.Get(rateHeader), 10, 64)
	if bytes <= 0 {
		_, _ = w.Write(body)
		return
	}
	limiter := rate.NewLimiter(rate.Limit(bytes), pacedBurst)
	for piece := range slices.Chunk(body, pacedPiece) {
		if limiter.WaitN(r.Context(), len(piece)) != nil {
			return
		}
		_, _ = w.Write(piece)
	}
}
