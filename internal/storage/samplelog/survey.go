package samplelog

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// Cardinality reports where the log's series are, with enough for the first few of each list. It reads no series but drafts: it adds up
// the counts that the appenders and the dictionaries keep.
func (l *Log) Cardinality(ctx context.Context, limit int) (cardinality.Report, error) {
	s, err := l.survey(ctx)
	if err != nil {
		return cardinality.Report{}, err
	}
	return l.surveys.Report(s, limit), nil
}

// surveyLoop first waits for the log's writers to find its new owner.
func (l *Log) surveyLoop(ctx context.Context) {
	for pause := time.Minute; await.Sleep(ctx, pause); pause = cardinality.RememberEvery {
		surveying, _, end := l.maintenanceContext(ctx)
		s, err := l.survey(surveying)
		if err == nil {
			l.surveys.Remember(s)
		}
		end()
	}
}

// surveyRowBytes is about what a metric, a team or a source takes while a report is made.
const surveyRowBytes = 96

func (l *Log) survey(ctx context.Context) (*cardinality.Survey, error) {
	state := l.current()
	l.active.mu.Lock()
	rows := len(l.active.metrics) + len(l.active.teams) + state.sources.count()
	l.active.mu.Unlock()
	err := memory.HoldOf(ctx).Add(min(cardinality.SurveyBytes, 2*state.sources.tailBytes) + surveyRowBytes*int64(rows))
	if err != nil {
		return nil, err
	}

	s := &cardinality.Survey{At: time.Now().UnixMilli(), Sources: l.activeBySource()}
	l.active.mu.Lock()
	s.Metrics, s.Teams = l.active.metrics.byName(), l.active.teams.byName()
	l.active.mu.Unlock()
	var counts []uint32
	for _, src := range state.sources.unpacked() {
		d := src.fullestDictionary()
		counts = d.CountSeries(counts)
		for id, count := range counts {
			pair := d.Label(segment.PairID(id))
			if !isHidden(pair) {
				s.AddPair(pair, int64(count))
			}
		}
	}
	return s, nil
}

func isHidden(l labels.Label) bool {
	return strings.HasPrefix(l.Name, series.ReservedPrefix) || l == labels.Label{Name: model.MetricNameLabel, Value: replica.BeatName}
}

func (l *Log) activeBySource() map[string]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts := make(map[string]int64, len(l.appenders))
	for name, a := range l.appenders {
		if a.reported.active > 0 {
			counts[string(name)] = a.reported.active
		}
	}
	return counts
}

// fullestDictionary chooses between the two that a source has during a cut, which mostly have the same series.
func (s *source) fullestDictionary() (fullest segment.Dictionary) {
	for i := range s.parts {
		if s.parts[i].dictionary.Len() > fullest.Len() {
			fullest = s.parts[i].dictionary
		}
	}
	return fullest
}
