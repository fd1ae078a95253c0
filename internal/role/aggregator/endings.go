package aggregator

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// This file gives silences its facts. Headers say about when each metric of a source was last written, and only the
// samples there say whether its series were ended.

// A search for endings reads ever longer spans of the past, in milliseconds.
const firstSearch, longestSearch = 20 * 60_000, 60 * 60_000

// search is what is left to read of one source.
type search struct {
	// until has, for each metric that has not been found yet, a time that none of its samples is later than.
	until map[pane.Metric]int64
	// unnamed has the times for which the headers name no metrics.
	unnamed pane.Spans
}

func (s *search) note(h header.Header) {
	for _, change := range h.Written {
		if len(change.Metrics) == 0 {
			s.unnamed = s.unnamed.Union(change.Spans)
		}
		for _, metric := range change.Metrics {
			s.until[metric] = max(s.until[metric], change.Spans.Hull().To)
		}
	}
}

// next returns the newest time that is left.
func (s *search) next() int64 {
	next := int64(math.MinInt64)
	if len(s.unnamed) > 0 {
		next = s.unnamed.Hull().To
	}
	for _, until := range s.until {
		next = max(next, until)
	}
	return next
}

// passed notes that all samples from start on have been read, and gave these endings.
func (s *search) passed(start int64, found evaluate.Ending) {
	s.unnamed = s.unnamed.Intersect(pane.Spans{{From: math.MinInt64, To: start - 1}})
	for metric, until := range s.until {
		s.until[metric] = min(until, start-1)
	}
	for metric := range found {
		delete(s.until, metric)
	}
}

// findEndings is silences.find. It searches backwards for the last sample of each metric.
func (s *shard) findEndings(ctx context.Context, sources []plan.Source, from int64) (map[plan.Source]evaluate.Ending, error) {
	ctx = schedule.With(ctx, schedule.Repair)
	headers, err := s.headers(ctx, storeapi.HeadersRequest{Sources: sources})
	if err != nil {
		return nil, err
	}
	searches, endings := map[plan.Source]*search{}, map[plan.Source]evaluate.Ending{}
	for _, h := range headers {
		if searches[h.Source] == nil {
			searches[h.Source], endings[h.Source] = &search{until: map[pane.Metric]int64{}}, evaluate.Ending{}
		}
		searches[h.Source].note(h)
	}
	for width := int64(firstSearch); ; width = min(2*width, longestSearch) {
		to := int64(math.MinInt64)
		for _, left := range searches {
			delete(left.until, pane.MetricOf(replica.BeatName)) // Reads show no beats.
			to = max(to, left.next())
		}
		if to < from {
			return endings, nil
		}
		start := max(from, to-width+1)
		due := slices.DeleteFunc(slices.Sorted(maps.Keys(searches)), func(name plan.Source) bool { return searches[name].next() < start })
		// An ending takes in the series that were still live at the last sample.
		found, err := s.standIns.endings(ctx, s.scope(objectlog.Position{}, due), pane.Span{From: start - census.BehindFor, To: to})
		if err != nil {
			return nil, err
		}
		for _, name := range due {
			for metric, ending := range found[name] {
				if ending.Newest >= max(start, endings[name][metric].Newest) {
					endings[name][metric] = ending
				}
			}
			searches[name].passed(start, endings[name])
		}
	}
}
