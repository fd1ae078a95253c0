package scraper

import (
	"iter"
	"math"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A write takes several times its size in memory. So a large scrape enters the spool in pieces, and each is a write.
// The series that report on it, such as up, are in the last.

const (
	// pieceCopies is how many times over a piece is in memory while it is encoded or written.
	pieceCopies = 3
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

// pieces splits a scrape by weight. It keeps the series of a histogram together, unless they are a piece's worth.
func pieces(all []scraped, most int) iter.Seq[[]scraped] {
	return func(yield func([]scraped) bool) {
		start, weight := 0, 0
		for i, s := range all {
			weight += s.writeBytes() + seriesWeight
			ends := i == len(all)-1 || weight >= 2*most || weight >= most && !series.SamePoint(s.sent, all[i+1].sent)
			if !ends {
				continue
			}
			if !yield(all[start : i+1]) {
				return
			}
			start, weight = i+1, 0
		}
	}
}

func asSeries(piece []scraped) []series.Series {
	all, samples := make([]series.Series, len(piece)), make([]series.Sample, len(piece))
	for i, s := range piece {
		samples[i] = s.sample
		all[i] = series.Series{Labels: s.sent, Samples: samples[i : i+1 : i+1]}
		if s.metadata != nil {
			all[i].Metadata = *s.metadata
		}
	}
	return all
}
