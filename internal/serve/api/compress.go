package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/platform/link"
	"github.com/pellucid-freight/terrace/internal/serve/api/graphzip"
)

// worthCompressing is about one packet.
const worthCompressing = 1400

// compressor is the response to a client that takes gzip. Each Write should be a large piece, or the whole.
//
// Every Go client asks for gzip, Grafana too, but over a fast link inflating takes longer than the bytes that it saves.
// So pieces go into the gzip stream as they are for as long as the link keeps up, and are compressed from then on.
type compressor struct {
	http.ResponseWriter
	request *http.Request

	// These are set by WriteHeader. Without gzip the body goes as it is, and without a trial all is compressed.
	gzip  *graphzip.Writer
	trial *link.Trial
}

// compressed serves a handler, with gzip where the client takes it and gains by it.
func compressed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		link.KeepPace(r.Context())
		w.Header().Add("Vary", "Accept-Encoding")
		if !takesGzip(r) {
			next.ServeHTTP(w, r)
			return
		}
		c := &compressor{ResponseWriter: w, request: r}
		next.ServeHTTP(c, r)
		if c.trial != nil {
			c.trial.End()
		}
		if c.gzip != nil {
			_ = c.gzip.Close() // After any error the stream lacks its end, so no client takes it for whole.
		}
	})
}

func takesGzip(r *http.Request) bool {
	for _, line := range r.Header.Values("Accept-Encoding") {
		for coding := range strings.SplitSeq(strings.ToLower(strings.ReplaceAll(line, " ", "")), ",") {
			if name, weight, weighted := strings.Cut(coding, ";q="); name == "gzip" {
				q, _ := strconv.ParseFloat(weight, 64) // A weight that is no number counts as 0.
				return !weighted || q > 0
			}
		}
	}
	return false
}

// proxied reports whether the connection ends at a proxy, which may take a whole response at once however slow its client is.
// Unless told otherwise nginx adds no header, but it speaks HTTP/1.0.
func proxied(r *http.Request) bool {
	for _, name := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-Ip"} {
		if r.Header.Get(name) != "" {
			return true
		}
	}
	return !r.ProtoAtLeast(1, 1)
}

// WriteHeader chooses the encoding. A body whose length is not stated is a large one.
func (c *compressor) WriteHeader(status int) {
	ctx, header := c.request.Context(), c.Header()
	slow := proxied(c.request) || link.Slow(ctx)
	if size, err := strconv.Atoi(header.Get("Content-Length")); err == nil && (size < worthCompressing || !slow) {
		c.ResponseWriter.WriteHeader(status)
		return
	}
	header.Del("Content-Length")
	header.Set("Content-Encoding", "gzip")
	c.ResponseWriter.WriteHeader(status)
	c.gzip = graphzip.NewWriter(c.ResponseWriter)
	if !slow {
		c.trial = link.Try(ctx)
	}
}

func (c *compressor) Write(text []byte) (int, error) {
	switch {
	case c.gzip == nil:
		return c.ResponseWriter.Write(text)
	case c.trial != nil && c.trial.KeepsUp():
		return len(text), c.trial.Time(len(text), func() error { return c.gzip.Store(text) })
	}
	return len(text), c.gzip.Deflate(text)
}

// Unwrap is for http.ResponseController.
func (c *compressor) Unwrap() http.ResponseWriter { return c.ResponseWriter }
