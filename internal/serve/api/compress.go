package api

import (
	"context"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
)

// farAway is the round trip from which compression saves time. Every Go client asks for gzip, Grafana too,
// and within a data centre it takes longer than sending the bytes.
const farAway = 20 * time.Millisecond

// The options are valid.
var compress, _ = gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed))

// compressedIfFar compresses responses for clients that ask for it and are far away.
func compressedIfFar(plain http.Handler, roundTrip func(context.Context) time.Duration) http.Handler {
	compressed := compress(plain)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept-Encoding") != "" && roundTrip(r.Context()) >= farAway {
			compressed(w, r)
		} else {
			plain.ServeHTTP(w, r)
		}
	})
}
