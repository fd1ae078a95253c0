package scraper

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

// A large scrape is encoded a piece at a time, and enters the spool whole. The receiver writes it whole if there is room.

const (
	// pieceCopies is how many times over a piece is in memory while it is encoded.
	pieceCopies = 3
	// writeCopies is twice that of a sender's write, since a scrape's order is checked and its series are given their source.
	writeCopies = 6
	// seriesWeight is what a series takes in a decoded write, besides its bytes.
	seriesWeight = 128
)

// pieceBytes returns the weight at which a piece is full. On a default agent that is some 30,000 series.
func pieceBytes(account *memory.Account) int {
	if account == nil {
		return math.MaxInt32
	}
	return int(max(account.Usage().Ceiling/32/pieceCopies, 1<<20))
}

// writeBytes is about what a sample adds to a write.
func (s scraped) writeBytes() int {
	if s.sample.H == nil {
		return s.bytes
	}
	return s.bytes + s.sample.H.Size()
}

func (a *appender) weight() int { return a.bytes + seriesWeight*len(a.scraped) }

// isLarge reports whether the scrape may need several pieces.
func (a *appender) isLarge() bool { return a.weight() >= a.pieceBytes }

// encodeLarge returns the body of a scrape.
func (a *appender) encodeLarge(all []scraped) []byte {
	var bodies [][]byte
	start, weight := 0, 0
	for i, s := range all {
		weight += s.writeBytes() + seriesWeight
		if weight >= a.pieceBytes || i == len(all)-1 {
			bodies = append(bodies, remotewrite.Encode(a.asSeries(all[start:i+1])))
			start, weight = i+1, 0
		}
	}
	return remotewrite.Join(bodies)
}

// asSeries returns a series for each sample, and after those one with no samples for each family whose metadata is due.
func (a *appender) asSeries(piece []scraped) []series.Series {
	all, samples := make([]series.Series, len(piece)), make([]series.Sample, len(piece))
	for i, s := range piece {
		samples[i] = s.sample
		all[i] = series.Series{Labels: s.sent, Samples: samples[i : i+1 : i+1]}
		if s.sent.IsEmpty() {
			all[i].Labels = a.labelAsBefore(s.given, s.key, s.sample.Stale())
		}
	}
	var last description
	for _, s := range piece {
		// A family's series are neighbours.
		if s.metadata != nil && !s.metadata.IsEmpty() && *s.metadata != last {
			last = *s.metadata
			all = append(all, series.Series{Labels: labels.FromStrings(model.MetricNameLabel, last.family), Metadata: last.Metadata})
		}
	}
	return all
}
