package samplelog

import (
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// Sender is a writer's memory of what the logs have acknowledged, from which it makes continuations. It is only a
// cache: whatever it lacks or has wrong is sent with its labels. It is safe for concurrent use.
type Sender struct {
	maxBytes int64
	bytes    atomic.Int64

	mu      sync.Mutex
	sources map[plan.Source]*sentSource
	sweptAt time.Time
}

// NewSender returns a Sender that remembers no more series once it takes about so many bytes.
func NewSender(maxBytes int64) *Sender {
	return &Sender{maxBytes: maxBytes, sources: map[plan.Source]*sentSource{}}
}

// sentSource is one edition of a source.
type sentSource struct {
	edition uint64
	// used says that it was written since the last sweep. Sender.mu guards it.
	used bool

	mu     sync.Mutex
	series []sentSeries
	byKey  segment.HashIndex
	// bytes is its part of the Sender's, until it is dropped.
	bytes   int64
	dropped bool
	// survivors is about how many series were live when that was last looked at.
	survivors int
}

type sentSeries struct {
	key seriesKey
	// time and base are of its newest acknowledged sample. time is inFlight from a write of it until that is acknowledged.
	time     int64
	base     float64
	ref      segment.Ref
	metadata uint32
}

const (
	inFlight                         = math.MaxInt64
	sentSourceBytes, sentSeriesBytes = 256, 56
	// A Sender forgets a source that it has not written for once to twice this long.
	forgetSentAfter = 10 * time.Minute
	// Whenever a source has doubled to leastThinned series or more, those that are endedAfter behind its newest go.
	leastThinned, endedAfter = 4096, 5 * time.Minute
)

func (s *sentSource) find(key seriesKey) (uint32, bool) {
	return s.byKey.Find(key[0], func(at uint32) bool { return s.series[at].key == key })
}

func hashOfMetadata(s *series.Series) uint32 {
	if s.Metadata.Type == "" && s.Metadata.Help == "" && s.Metadata.Unit == "" {
		return 0
	}
	return uint32(maphash.Comparable(keySeeds[0], s.Metadata))
}

// Sending is one source's part of a write.
type Sending struct {
	// Continuation has the series with the indexes Continued. Those with the indexes Spelled must be sent with their labels.
	Continuation       Continuation
	Continued, Spelled []int

	sender *Sender
	all    []series.Series
	source *sentSource
	// places has the index of each continued series in source.series.
	places []uint32
}

// Begin divides the series with some indexes, which have samples and are all of one source.
func (s *Sender) Begin(name plan.Source, all []series.Series, indexes []int) *Sending {
	s.mu.Lock()
	source := s.sources[name]
	s.mu.Unlock()
	sending := s.Spell(name, all, indexes)
	if source != nil {
		sending.continueFrom(source)
	}
	return sending
}

// Spell is Begin with no continuation.
func (s *Sender) Spell(name plan.Source, all []series.Series, indexes []int) *Sending {
	return &Sending{Continuation: Continuation{Source: name}, Spelled: indexes, sender: s, all: all}
}

func (s *Sending) continueFrom(source *sentSource) {
	indexes := s.Spelled
	s.source, s.Spelled = source, nil
	s.Continued, s.places = make([]int, 0, len(indexes)), make([]uint32, 0, len(indexes))
	w := runWriter{Continuation: s.Continuation}
	w.Edition = source.edition
	w.Runs = make([]byte, 0, 64+4*len(indexes))
	var keys keyer
	source.mu.Lock()
	defer source.mu.Unlock()
	next := uint32(0)
	for _, index := range indexes {
		one := &s.all[index]
		key := keys.of(one.Labels)
		at, found := next, true
		if int(at) >= len(source.series) || source.series[at].key != key {
			at, found = source.find(key)
		}
		if !found || !risesFrom(source.series[at].time, one.Samples) || source.series[at].metadata != hashOfMetadata(one) {
			s.Spelled = append(s.Spelled, index)
			continue
		}
		sent := &source.series[at]
		w.add(sent.ref, sent.time, sent.base, one.Samples)
		sent.time = inFlight
		s.Continued = append(s.Continued, index)
		s.places = append(s.places, at)
		next = at + 1
	}
	s.Continuation = w.Continuation
}

func risesFrom(t int64, samples []series.Sample) bool {
	for i := range samples {
		if samples[i].T <= t {
			return false
		}
		t = samples[i].T
	}
	return true
}

// End takes in an outcome that is not stale. refs has each spelled series' Pending.Refs, or 0 if
// any of its samples was refused.
func (s *Sending) End(outcome Outcome, refs []uint32) {
	if len(s.Continued) > 0 {
		s.endContinued(outcome.Refusals)
	}
	source := s.sender.editionOf(outcome)
	if source == nil || len(s.Spelled) == 0 {
		return
	}
	var keys keyer
	source.mu.Lock()
	defer source.mu.Unlock()
	for i, index := range s.Spelled {
		if refs[i] == 0 {
			continue
		}
		one := &s.all[index]
		last := one.Samples[len(one.Samples)-1]
		sent := sentSeries{key: keys.of(one.Labels), time: last.T, base: baseOf(last), ref: refs[i] - 1, metadata: hashOfMetadata(one)}
		at, found := source.find(sent.key)
		if found {
			source.series[at] = sent
		} else if s.sender.grow(source, sentSeriesBytes) {
			source.add(sent)
		}
	}
}

func (s *Sending) endContinued(refusals []series.Refusal) {
	s.source.mu.Lock()
	defer s.source.mu.Unlock()
	for i, index := range s.Continued {
		samples, sent := s.all[index].Samples, &s.source.series[s.places[i]]
		last := samples[len(samples)-1]
		sent.time, sent.base = last.T, baseOf(last)
	}
	for _, refusal := range refusals {
		s.source.series[s.places[refusal.Series]].time = inFlight
	}
}

// grow reports whether a source may take more memory. Nobody else may be using the source.
func (s *Sender) grow(source *sentSource, bytes int64) bool {
	if source.dropped || s.bytes.Load()+bytes > s.maxBytes {
		return false
	}
	source.bytes += bytes
	s.bytes.Add(bytes)
	return true
}

func (s *Sender) drop(source *sentSource) {
	source.mu.Lock()
	defer source.mu.Unlock()
	source.dropped = true
	s.bytes.Add(-source.bytes)
}

// editionOf returns the edition that an outcome names, in the place of any other. It is nil if there is no room.
func (s *Sender) editionOf(outcome Outcome) *sentSource {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep()
	source := s.sources[outcome.Source]
	var live []sentSeries
	if source != nil && source.edition == outcome.Edition {
		source.used = true
		var thinned bool
		live, thinned = source.thinned()
		if !thinned {
			return source
		}
	}
	// Writes in flight keep the old one, since they know its series by their places.
	if source != nil {
		s.drop(source)
		delete(s.sources, outcome.Source)
	}
	source = &sentSource{edition: outcome.Edition, used: true, survivors: len(live)}
	if !s.grow(source, int64(sentSourceBytes+len(outcome.Source)+sentSeriesBytes*len(live))) {
		return nil
	}
	for _, sent := range live {
		source.add(sent)
	}
	s.sources[outcome.Source] = source
	return source
}

func (s *sentSource) add(sent sentSeries) {
	s.series = append(s.series, sent)
	s.byKey.Push(func(at uint32) uint64 { return s.series[at].key[0] })
}

// thinned returns the series that have not ended, if it is time to look and they are under half of all.
func (s *sentSource) thinned() (live []sentSeries, worthIt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.series) < max(leastThinned, 2*s.survivors) {
		return nil, false
	}
	newest := storableTimes.From
	for _, sent := range s.series {
		if sent.time != inFlight {
			newest = max(newest, sent.time)
		}
	}
	live = slices.DeleteFunc(slices.Clone(s.series), func(sent sentSeries) bool { return sent.time < newest-endedAfter.Milliseconds() })
	s.survivors = len(s.series) * 3 / 4
	return live, 2*len(live) < len(s.series)
}

func (s *Sender) sweep() {
	if time.Since(s.sweptAt) < forgetSentAfter {
		return
	}
	s.sweptAt = time.Now()
	maps.DeleteFunc(s.sources, func(_ plan.Source, source *sentSource) bool {
		idle := !source.used
		source.used = false
		if idle {
			s.drop(source)
		}
		return idle
	})
}
