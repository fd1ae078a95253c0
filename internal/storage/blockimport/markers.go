package blockimport

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Earlier releases kept records of their own as samples, in the embedded store and in Cortex. No import takes those.
const (
	markerName  = series.ReservedPrefix + "_marker_v1"
	writerLabel = series.ReservedPrefix + "_writer"
)

// NewestMarkers returns the newest marker of a writer in each folder that has one.
func (p *Plan) NewestMarkers(ctx context.Context, writer string) (map[string]series.Sample, error) {
	newest := map[string]series.Sample{}
	for i := len(p.Blocks) - 1; i >= 0; i-- {
		block := p.Blocks[i]
		folder := block.origin.folder
		if block.Span.To <= newest[folder].T {
			continue
		}
		markers, err := readMarkers(ctx, block, writer)
		if err != nil {
			return nil, blockError(block.Dir, err)
		}
		for _, marker := range markers {
			if marker.T > newest[folder].T {
				newest[folder] = marker
			}
		}
	}
	return newest, nil
}

func readMarkers(ctx context.Context, block Block, writer string) (markers []series.Sample, _ error) {
	in, err := open(block)
	if err != nil {
		return nil, err
	}
	defer in.close()
	found, err := tsdb.PostingsForMatchers(ctx, in.index, labels.MustNewMatcher(labels.MatchEqual, writerLabel, writer))
	if err != nil {
		return nil, err
	}
	for found.Next() {
		markers, err = in.appendSamples(markers, found.At(), block.Span)
		if err != nil {
			return nil, err
		}
	}
	return markers, found.Err()
}
