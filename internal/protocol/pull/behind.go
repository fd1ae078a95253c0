package pull

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Behind is the progress of many sources on the wire. When a region falls silent, thousands of hosts are
// behind on the same few sets of metrics, so each set is sent once.
type Behind struct {
	// Sources have lags without metrics or series. Uses has, for each of those lags in order, an index into Sets.
	Sources []pane.Progress `cbor:",omitempty"`
	Sets    []pane.Metrics  `cbor:",omitempty"`
	Uses    []int           `cbor:",omitempty"`
}

// Add takes in the progress of more sources.
func (b *Behind) Add(sources []pane.Progress) {
	for _, p := range sources {
		p.Lags = slices.Clone(p.Lags)
		for i, lag := range p.Lags {
			set := slices.IndexFunc(b.Sets, func(set pane.Metrics) bool { return slices.Equal(set, lag.Metrics) })
			if set < 0 {
				set, b.Sets = len(b.Sets), append(b.Sets, lag.Metrics)
			}
			p.Lags[i].Metrics, p.Lags[i].Series, b.Uses = nil, nil, append(b.Uses, set)
		}
		b.Sources = append(b.Sources, p)
	}
}

// Progress gives each lag its metrics back, and returns the sources. A lag that names no set is on all metrics.
func (b *Behind) Progress() []pane.Progress {
	uses := b.Uses
	for _, p := range b.Sources {
		for i := 0; i < len(p.Lags) && len(uses) > 0; i, uses = i+1, uses[1:] {
			if uint(uses[0]) < uint(len(b.Sets)) {
				p.Lags[i].Metrics = b.Sets[uses[0]]
			}
		}
	}
	return b.Sources
}
