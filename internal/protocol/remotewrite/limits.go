// Package remotewrite receives Prometheus Remote Write 1.0 and 2.0, for agents and the raw store alike.
package remotewrite

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/prometheus/model/relabel"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// The defaults for how old and how new a sample may be.
const (
	DefaultPast   = 50 * time.Hour
	DefaultFuture = 10 * time.Minute
)

const (
	clockTimeout     = 3 * time.Second
	defaultBodyBytes = 32 << 20
)

// Limits bounds what a receiver accepts. A zero field means its default.
type Limits struct {
	// Past and Future bound a sample's time against the receiver's clock.
	Past, Future time.Duration
	// SecondClock, if set, is read before a sample is refused for its time, and may overrule the receiver's.
	// A sender drops what gets a 400, so one wrong clock must not be enough for that.
	SecondClock func(context.Context) (time.Time, error)
	// BodyBytes and DecodedBytes bound a request as sent and decompressed: 32 MiB and 128 MiB.
	BodyBytes, DecodedBytes int
	// Series and Samples bound a request: 500,000 and 5 million.
	Series, Samples int
	// Labels and LabelBytes bound a series: 256 and 64 KiB.
	Labels, LabelBytes int
	// InFlightBytes bounds the decoded requests that are written at once: 128 MiB. Others wait, and a larger one runs alone.
	InFlightBytes int
	// SeenBytes bounds the labels that are kept from one request for the next: 4 MiB.
	SeenBytes int
	// Copies is how many times over a decoded request is in memory while it is written: 3.
	Copies int
	// WritePieces, if set, stores the samples of a request that does not fit in memory when decoded.
	WritePieces series.WritePieces
	// StoreID, if set, lets the exports of other stores send drafts. It returns the id of the store that is written to.
	StoreID func(context.Context) (string, error)

	// verbatim takes native histograms as they are. A log must open whole, whatever was let into it.
	verbatim bool
	// forwarded says that an agent has admitted them. What it sends again may have a store's padding.
	forwarded bool
	// export is nil unless the request may have drafts.
	export *exportMarks
	// relabeling is applied to each valid series.
	relabeling []*relabel.Config
	// seen is that of the receiver, or nil.
	seen *seenLabels
}

func (l Limits) withDefaults() Limits {
	return Limits{
		Past: cmp.Or(l.Past, DefaultPast), Future: cmp.Or(l.Future, DefaultFuture), SecondClock: l.SecondClock,
		BodyBytes: cmp.Or(l.BodyBytes, defaultBodyBytes), DecodedBytes: cmp.Or(l.DecodedBytes, 128<<20),
		Series: cmp.Or(l.Series, 500_000), Samples: cmp.Or(l.Samples, 5_000_000),
		Labels: cmp.Or(l.Labels, 256), LabelBytes: cmp.Or(l.LabelBytes, 64<<10),
		InFlightBytes: cmp.Or(l.InFlightBytes, 128<<20), SeenBytes: cmp.Or(l.SeenBytes, 4<<20),
		Copies: cmp.Or(l.Copies, writeCopies), WritePieces: l.WritePieces, StoreID: l.StoreID,
	}
}

// accepted returns the times to accept, of a request whose samples lie in sent.
func (l Limits) accepted(ctx context.Context, sent pane.Span) (pane.Span, error) {
	around := func(now time.Time) pane.Span {
		return pane.Span{From: now.Add(-l.Past).UnixMilli(), To: now.Add(l.Future).UnixMilli()}
	}
	own := around(time.Now())
	if l.SecondClock == nil || sent.From >= own.From && sent.To <= own.To {
		return own, nil
	}
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	now, err := l.SecondClock(ctx)
	if err != nil {
		return own, fmt.Errorf("some samples are too old or too new by this machine's clock, and the raw store's cannot be read; retry: %w", err)
	}
	return pane.Set(own, around(now)).Hull(), nil
}

// failure refuses a whole request.
type failure struct {
	status  int
	message string
}

func (f *failure) Error() string { return f.message }

func failf(status int, format string, args ...any) error {
	return &failure{status, fmt.Sprintf(format, args...)}
}

func tooLarge(what string, limit int) error {
	return failf(http.StatusRequestEntityTooLarge, "the request has more than %d %s: send smaller batches", limit, what)
}
