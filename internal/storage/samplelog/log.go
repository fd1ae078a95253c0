// Package samplelog is the state machine of one of the store's logs of samples. It judges writes, keeps the newest
// samples in memory, moves them to blocks, and reads both. docs/formats/sample-log.md has its formats.
//
// A sample passes through three forms:
//
//	record    one source's samples of one write, in the object log    until the next roll-up, a minute at most
//	roll-up   each source's records merged into one segment           until the next cut, half an hour at most
//	block     a TSDB block, merged with others later                  until retention deletes it
//
// The first two are the tail, and are also in memory. The time between two cuts is a period. Package segment encodes the tail.
//
// Start with append.go. A write locks its source's appender (appender.go), and a transaction (transaction.go) judges each
// sample as new, repeated or refused. state.go applies the durable records, and snapshot.go reads them.
//
// These invariants hold:
//
//  1. No series has two samples at one time, in the tail, the blocks and the queued records together. A source's
//     appender is locked from comparing a write with those until its record is queued. Beats, which are all alike, may repeat.
//  2. Reads show exactly the records that have been applied, and so only durable ones, each whole.
//  3. Every sample that a read can show lies within a header of its source.
//  4. A reply rests on nothing that is not durable, since it waits for a record that was queued after the judging.
//  5. Memory changes for a roll-up, a cut, a merge or an expiry only after the checkpoint that says so is durable.
//     The checkpoints before and after one of the first three give the same samples, so it does no harm to load either.
package samplelog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Config tunes a Log. A zero field means its default.
type Config struct {
	Resources *Resources
	Limits    Limits
	// MinShards says how many shards a region should have in all logs together, if that is over 4.
	MinShards func(region string) int
	// RollUpEvery defaults to a minute, and CutEvery to half an hour.
	RollUpEvery, CutEvery time.Duration
	// CutBytes is the size of the tail at which it is cut sooner: 1 GiB. That bounds what a takeover must load.
	CutBytes int64
	Options  objectlog.Options
	Logger   *slog.Logger
}

func (c Config) withDefaults() Config {
	if c.Resources == nil {
		c.Resources = NewResources(ResourceConfig{})
	}
	if c.MinShards == nil {
		c.MinShards = func(string) int { return 0 }
	}
	c.Limits = c.Limits.withDefaults()
	c.RollUpEvery = cmp.Or(c.RollUpEvery, time.Minute)
	c.CutEvery = cmp.Or(c.CutEvery, 30*time.Minute)
	c.CutBytes = cmp.Or(c.CutBytes, 1<<30)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Options.Logger = cmp.Or(c.Options.Logger, c.Logger)
	return c
}

// Log is one node's ownership of a log of samples. It is safe for concurrent use.
type Log struct {
	config       Config
	resources    *Resources
	number, logs int
	sourceLabels plan.SourceLabels
	objects      *objectlog.Log
	active       *activeCounts
	offenders    offenders
	rosters      rosters
	surveys      cardinality.History
	splits       atomic.Pointer[[]replica.Split]
	// id tells this Log's entries in a shared cache from others'.
	id uint64

	stop    context.CancelFunc
	workers sync.WaitGroup

	// cutting is held for a whole cut, and merging for a whole merge.
	cutting, merging await.Gate
	// unmergeable has the inputs of merges that met damage or can never fit in memory, so that other merges go on. merging guards it.
	unmergeable []blocks.Meta
	// saving is held while a checkpoint is made or segments are merged. It guards saved.
	saving await.Gate
	saved  saved

	appended, repeated, refused, blockReads atomic.Int64
	// worthPacking asks for a cut, since that packs idle sources.
	worthPacking atomic.Bool

	// mu is never held across I/O, or while samples are coded.
	mu    sync.Mutex
	state *state
	// frozen is a clone of state, or nil if that has changed since.
	frozen *state
	// period is the one that new records belong to, and queued is the newest record.
	period uint32
	queued *objectlog.Pending
	// queuedBytes is about what the records that are not applied yet will add to memory.
	queuedBytes int64
	appenders   map[plan.Source]*appender
	placement   *placement
	rooms       map[int]header.Room
	// needsMerge has the sources with segments to merge.
	needsMerge map[plan.Source]bool
	// unsavedBytes is the size of the records since the last roll-up. rollUps counts those since the last cut.
	unsavedBytes int64
	rollUps      int
	// reported is what resources has been told of the state's size.
	reported usage
	closed   bool
}

// Open takes a log over, and returns once it has all its records. The Log then rolls up, cuts, merges and expires by itself.
func Open(ctx context.Context, store *objectlog.Store, claim objectlog.Claim, config Config) (*Log, error) {
	settings := store.Settings()
	if claim.Log < 0 || claim.Log >= settings.Logs {
		return nil, fmt.Errorf("%w: the store has no log %d of samples", ErrInvalid, claim.Log)
	}
	config = config.withDefaults()
	l := &Log{
		config:       config,
		resources:    config.Resources,
		active:       newActiveCounts(config.Resources),
		number:       claim.Log,
		logs:         settings.Logs,
		sourceLabels: settings.SourceLabels,
		id:           logsOpened.Add(1),
		cutting:      await.NewGate(1),
		merging:      await.NewGate(1),
		saving:       await.NewGate(1),
		state:        &state{archive: archive{Forgotten: math.MinInt64, Ungraded: true}},
		appenders:    map[plan.Source]*appender{},
		needsMerge:   map[plan.Source]bool{},
	}
	l.config.Logger = config.Logger.With("log", claim.Log)
	l.resources.addLog(l.active)

	m := &machine{log: l}
	objects, err := store.Take(ctx, claim, m, config.Options)
	if err != nil {
		l.release()
		return nil, err
	}
	l.objects = objects

	background, stop := context.WithCancel(context.Background())
	l.stop = stop
	err = objects.BeatDuring(func() error { return l.prepare(ctx, m) })
	if err != nil {
		l.Close()
		return nil, err
	}
	l.workers.Go(func() { l.rollUpLoop(background) })
	l.workers.Go(func() { l.cutLoop(background) })
	l.workers.Go(func() { l.compactLoop(background) })
	l.workers.Go(func() { l.releaseLoop(background) })
	l.workers.Go(func() { l.surveyLoop(background) })
	l.workers.Go(func() { l.splitsLoop(background) })
	l.workers.Go(func() { l.countQuietLoop(background) })
	l.workers.Go(func() { l.saveTeamSizesLoop(background) })
	l.workers.Go(func() { l.mendingLoop(background) })
	l.workers.Go(func() { l.gradePastLoop(background) })
	l.workers.Go(func() {
		<-objects.Done()
		stop()
	})
	return l, nil
}

var logsOpened atomic.Uint64

// prepare runs between the replay and the first call.
func (l *Log) prepare(ctx context.Context, m *machine) error {
	l.change(l.begin)
	inherited := inheritedSizes{teamSizes: l.current().TeamSizes, since: time.Now()}
	l.active.edit(func(t *activeCounts) { t.inherited = inherited })
	disownedFrom := l.objects.DisownedFrom()
	if disownedFrom == 0 {
		l.recover(ctx, m)
		return nil
	}
	err := l.rebuild(ctx, disownedFrom)
	if err != nil {
		return fmt.Errorf("rebuilding log %d, which has lost a part of a roll-up: %w", l.number, err)
	}
	return nil
}

// begin derives what the owner needs from the state that it has taken over.
func (l *Log) begin(s *state) {
	// An import whose record is not in the log by now has failed.
	s.Staged = nil
	// With no checkpoint, only an empty log is known to have no samples of an earlier release.
	s.Ungraded = s.Ungraded && s.sources.count() > 0
	l.placement = newPlacement(l.number, l.logs, s)
	l.rooms = map[int]header.Room{}
	l.period = s.Cut + 1
	for _, src := range s.sources.unpacked() {
		l.noteIfNeedsMerge(src)
		for i := range src.parts {
			l.period = max(l.period, src.parts[i].period)
		}
	}
}

// Objects returns the object log beneath, for its positions, gaps and ownership. Only this Log may append to it.
func (l *Log) Objects() *objectlog.Log { return l.objects }

// Close stops the Log as a crash would, and gives its memory back. It may be called more than once.
func (l *Log) Close() {
	l.stop()
	l.objects.Close()
	l.workers.Wait()
	l.release()
}

func (l *Log) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	l.closed = true
	l.resources.removeLog(l.active)
	l.active.close()
	l.report()
	for _, a := range l.appenders {
		l.resources.update(&a.reported, usage{})
	}
	clear(l.appenders)
}

// change runs edit on the state.
func (l *Log) change(edit func(*state)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit(l.state)
	l.frozen = nil
	l.report()
}

// report must be called with l.mu held.
func (l *Log) report() {
	s := l.state
	now := s.sources.usage()
	now.all += int64(s.families.bytes) + l.queuedBytes
	if l.closed {
		now = usage{}
	}
	l.resources.update(&l.reported, now)
}

// current returns the state as of the last applied record. Nobody may change it.
func (l *Log) current() *state {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.frozen == nil {
		l.frozen = l.state.clone()
	}
	return l.frozen
}

// blockStore returns the place of the log's blocks, for reading.
func (l *Log) blockStore() blocks.Store {
	return blocks.Store{Bucket: l.objects.Data(), Cache: l.resources.config.Cache, Scratch: l.resources.config.Scratch}
}

// Stats describes a log. The counts of samples and reads are since it was opened.
type Stats struct {
	Sources int
	// Series counts the series with a sample in the tail.
	Series                int
	TailBytes, BlockBytes int64
	Blocks, RollUps       int
	// MemoryBytes is the log's part of Resources.Bytes.
	MemoryBytes int64
	// NeededBytes is how much of Resources.Bytes the log needs, if new series are not to be refused.
	NeededBytes int64
	// Appended, Repeated and Refused count samples.
	Appended, Repeated, Refused int64
	// BlockReads counts the times that a write had to wait for blocks to be read.
	BlockReads int64
}

// Stats takes time in proportion to the sources.
func (l *Log) Stats() Stats {
	s := l.current()
	stats := Stats{
		Sources: s.sources.count(), TailBytes: s.sources.tailBytes, Blocks: len(s.Blocks),
		Appended: l.appended.Load(), Repeated: l.repeated.Load(), Refused: l.refused.Load(), BlockReads: l.blockReads.Load(),
	}
	for _, src := range s.sources.unpacked() {
		most := 0
		for i := range src.parts {
			most = max(most, src.parts[i].dictionary.Len())
		}
		stats.Series += most
	}
	for _, meta := range s.Blocks {
		stats.BlockBytes += meta.Bytes
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	stats.RollUps = l.rollUps
	stats.MemoryBytes = l.reported.all + min(l.reported.packed, l.resources.percent(packedPercent))
	var active int64
	for _, a := range l.appenders {
		stats.MemoryBytes += a.reported.all
		active += a.reported.series
	}
	// A source has no appender until it writes to this owner.
	stats.NeededBytes = max(stats.MemoryBytes, bytesPerSeries*max(active, int64(stats.Series))) / newSeriesPercent * 100
	return stats
}
