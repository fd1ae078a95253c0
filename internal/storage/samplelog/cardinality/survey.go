package cardinality

import (
	"maps"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
)

// Survey is the counts of one log at one time.
type Survey struct {
	At                      int64
	Metrics, Sources, Teams map[string]int64

	labels map[string]*Label
	// pairs has the series of each. When it is full, those with up to rare series are dropped.
	pairs map[labels.Label]int64
	rare  int64
}

const (
	// A survey follows so many label names and pairs, and reports so many.
	surveyedLabels, reportedLabels = 4096, 256
	surveyedPairs, reportedPairs   = 1 << 16, 1024
	// SurveyBytes is about the most that those take.
	SurveyBytes = 16 << 20
)

// AddPair takes in a label that some series of one source have.
func (s *Survey) AddPair(pair labels.Label, series int64) {
	if s.labels == nil {
		s.labels = map[string]*Label{}
		s.pairs = map[labels.Label]int64{}
	}
	l := s.labels[pair.Name]
	if l == nil && len(s.labels) == surveyedLabels {
		return
	}
	if l == nil {
		l = &Label{Name: strings.Clone(Shorten(pair.Name)), Values: newSketch()}
		s.labels[pair.Name] = l
	}
	l.Bytes += series * int64(len(pair.Name)+len(pair.Value))
	known := len(s.pairs)
	s.pairs[pair] += series
	if len(s.pairs) > known {
		l.Values.InsertHash(xxhash.Sum64String(pair.Value))
	}
	if len(s.pairs) == surveyedPairs {
		s.dropRarePairs()
	}
}

func (s *Survey) dropRarePairs() {
	for {
		maps.DeleteFunc(s.pairs, func(_ labels.Label, series int64) bool { return series <= s.rare })
		if len(s.pairs) <= surveyedPairs/2 {
			return
		}
		s.rare = max(1, 2*s.rare)
	}
}

func (s *Survey) commonPairs() map[string]int64 {
	all := make(Counts, 0, len(s.pairs))
	for pair, series := range s.pairs {
		all = append(all, Count{Name: Shorten(pair.Name) + "=" + Shorten(pair.Value), Value: series})
	}
	common := map[string]int64{}
	for _, c := range all.Top(reportedPairs, ByValue) {
		common[c.Name] = c.Value
	}
	return common
}

// widestLabels returns those with the most values.
func (s *Survey) widestLabels() (widest []Label) {
	var values Counts
	for name, l := range s.labels {
		values = append(values, Count{Name: name, Value: int64(l.Values.Estimate())})
	}
	for _, c := range values.Top(reportedLabels, ByValue) {
		widest = append(widest, *s.labels[c.Name])
	}
	return widest
}

func (s *Survey) series() (sum int64) {
	for _, count := range s.Sources {
		sum += count
	}
	return sum
}
