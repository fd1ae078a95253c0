package raw

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// valueBytes is what selecting takes for each value of a label whose postings it merges.
const valueBytes = 160

// selection is one selector of a read.
type selection struct {
	from, to   int64
	matchers   []*labels.Matcher
	forMarkers bool
}

// newSelection leaves markers out, unless the matchers name them.
func newSelection(from, to int64, matchers []*labels.Matcher) selection {
	forMarkers := slices.ContainsFunc(matchers, namesMarkers)
	if !forMarkers {
		matchers = rawclient.WithoutMarkers(matchers)
	}
	return selection{from: from, to: to, matchers: matchers, forMarkers: forMarkers}
}

func namesMarkers(m *labels.Matcher) bool {
	return m.Type == labels.MatchEqual && m.Name == model.MetricNameLabel && m.Value == rawclient.MarkerName
}

// listsValues reports whether the TSDB goes through all values of a matcher's label.
func listsValues(m *labels.Matcher) bool {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		return m.Value == "" && m.Name != ""
	}
	return m.Value != ".*" && len(m.SetMatches()) == 0
}

// chargeSelect charges for the postings that a selection will merge. It holds those of all blocks at once, until its last series.
func (db *database) chargeSelect(ctx context.Context, s selection, charged *memory.Share) error {
	if charged.Hold == nil || !slices.ContainsFunc(s.matchers, listsValues) {
		return nil
	}
	blocks := []tsdb.BlockReader{db.Head()}
	for _, block := range db.Blocks() {
		if block.OverlapsClosedInterval(s.from, s.to) {
			blocks = append(blocks, block)
		}
	}
	for _, block := range blocks {
		merged, err := countMerged(ctx, block, s.matchers)
		if errors.Is(err, tsdb.ErrClosing) {
			continue // It has just been merged. This is only an estimate.
		} else if err != nil {
			return err
		}
		if err := charged.Grow(merged * valueBytes); err != nil {
			return err
		}
	}
	return nil
}

// countMerged counts the values that a matcher treats otherwise than a missing label. A few are not worth matching twice.
func countMerged(ctx context.Context, block tsdb.BlockReader, matchers []*labels.Matcher) (merged int64, _ error) {
	const few = 1000
	index, err := block.Index()
	if err != nil {
		return 0, err
	}
	defer index.Close()
	for _, m := range matchers {
		if !listsValues(m) {
			continue
		}
		values, err := index.LabelValues(ctx, m.Name, nil)
		if err != nil {
			return 0, err
		}
		missing := m.Matches("")
		for _, value := range values {
			if len(values) <= few || m.Matches(value) != missing {
				merged++
			}
		}
	}
	return merged, ctx.Err()
}
