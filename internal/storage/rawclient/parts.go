package rawclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// mostCuts allows 64 times a store's limit on series, if the halves are even.
	mostCuts = 6
	// cutDepth is how many characters at the end of a label's values are tried for a cut.
	cutDepth = 8
	// SparingSeries is how many series a sparing read asks for at once.
	SparingSeries = 10_000
)

var tooManySeries = regexp.MustCompile(`max number of series|exceeded series limit`)

var errNotSparing = wire.Errorf(wire.TooLarge, "the read would pass the max number of series for a routine one")

type (
	sparingKey struct{}
	probingKey struct{}
)

// Sparing returns a context for routine reads. SelectInParts then spares the memory of a store that gathers whole answers,
// at the cost of a look-up for each part.
func Sparing(ctx context.Context) context.Context { return context.WithValue(ctx, sparingKey{}, true) }

// probe fails if a part of a sparing read has too many series. A look-up that fails leaves it to the read.
func (r *Remote) probe(ctx context.Context, from, to int64, matchers []*labels.Matcher) error {
	if ctx.Value(probingKey{}) == nil || r.streams.Load() {
		return nil
	}
	found, _ := lookUp[[]struct{}](ctx, r, http.MethodPost, "/api/v1/series", r.parameters(from, to, SparingSeries+1, matchers))
	if len(found) > SparingSeries {
		return errNotSparing
	}
	return nil
}

// SelectInParts is Select for a reader that takes one series at a time, in any order, and has no way to ask for less.
// If the store refuses the read for its number of series, it is made in halves.
func SelectInParts(ctx context.Context, q storage.Querier, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	s := &partsSet{ctx: ctx, querier: q, hints: hints, whole: len(matchers), matchers: matchers}
	s.begin(ctx.Value(sparingKey{}) != nil)
	return s
}

// begin reads the present part.
func (s *partsSet) begin(sparing bool) {
	ctx := s.ctx
	if sparing && s.mayCut() {
		ctx = context.WithValue(ctx, probingKey{}, true)
	}
	s.SeriesSet, s.begun = s.querier.Select(ctx, false, s.hints, s.matchers...), false
}

func (s *partsSet) mayCut() bool { return len(s.matchers)-s.whole < mostCuts }

type partsSet struct {
	storage.SeriesSet
	ctx     context.Context
	querier storage.Querier
	hints   *storage.SelectHints
	// matchers are those of the present part, of which the first whole are the caller's. begun means that it has yielded a series.
	matchers []*labels.Matcher
	whole    int
	begun    bool
	rest     [][]*labels.Matcher
}

func (s *partsSet) Next() bool {
	for !s.SeriesSet.Next() {
		if err := s.Err(); err != nil {
			if s.begun || !s.mayCut() || !wire.Is(err, wire.TooLarge) || !tooManySeries.MatchString(err.Error()) {
				return false
			}
			halves := s.cut()
			if halves == nil && errors.Is(err, errNotSparing) {
				s.begin(false)
				continue
			} else if halves == nil {
				return false
			}
			s.rest = append(halves, s.rest...)
		} else if len(s.rest) == 0 || len(s.Warnings()) > 0 {
			return false
		}
		s.matchers, s.rest = s.rest[0], s.rest[1:]
		s.begin(s.ctx.Value(sparingKey{}) != nil)
	}
	s.begun = true
	return true
}

// cut returns two selectors for the present part, or nil. One is the other's complement, so they miss no series, whatever the look-ups do.
// It goes by a character of the label with the most values, since a list of values could be too long for the store.
func (s *partsSet) cut() [][]*labels.Matcher {
	names, _, err := s.querier.LabelNames(s.ctx, nil, s.matchers...)
	var name string
	var values []string
	for i := 0; i < len(names) && err == nil; i++ {
		var some []string
		if some, _, err = s.querier.LabelValues(s.ctx, names[i], nil, s.matchers...); len(some) > len(values) {
			name, values = names[i], some
		}
	}
	pattern := halving(values)
	if err != nil || pattern == "" {
		return nil
	}
	return [][]*labels.Matcher{
		append(slices.Clip(s.matchers), labels.MustNewMatcher(labels.MatchRegexp, name, pattern)),
		append(slices.Clip(s.matchers), labels.MustNewMatcher(labels.MatchNotRegexp, name, pattern)),
	}
}

// halving returns a pattern that matches some of the values and at most half, or "".
func halving(values []string) (pattern string) {
	best := 0
	for back := range cutDepth {
		counts := map[rune]int{}
		for _, value := range values {
			if runes := []rune(value); back < len(runes) {
				counts[runes[len(runes)-1-back]]++
			}
		}
		class, matched := "", 0
		for _, r := range slices.Sorted(maps.Keys(counts)) {
			if matched+counts[r] <= len(values)/2 {
				class, matched = class+fmt.Sprintf(`\x{%x}`, r), matched+counts[r]
			}
		}
		if matched > best {
			best, pattern = matched, fmt.Sprintf(".*[%s].{%d}", class, back)
		}
	}
	return pattern
}
