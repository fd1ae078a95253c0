package raw

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// The head is admitted by count, at the size that it will grow to. What the heap holds now would not do: a series triples as its
// chunk fills, and a backlog or a query would pass for series.

// shares divides a ceiling, in bytes. The rest is for requests and garbage.
type shares struct {
	series int64
	// late is for samples that wait to move to blocks, and gaps for what stripes remember.
	late, gaps int64
	// hidden is for the late writes that a read hides.
	hidden   int64
	metadata int64
}

// sharesOf takes 0 for no ceiling.
func sharesOf(ceiling int64) shares {
	if ceiling == 0 {
		ceiling = math.MaxInt64 / 2
	}
	const emptyStore = 32 << 20
	return shares{
		series: (ceiling - emptyStore) / 2, late: ceiling / 10, gaps: ceiling / 40,
		hidden: min(ceiling/16, 128<<20), metadata: min(ceiling/16, 64<<20),
	}
}

// These are what a series takes at most besides its labels, with values that do not compress: its record, its postings, and a
// chunk that is full. A native histogram takes more, and that much again for each bucket.
const seriesBytes, histogramBytes, bucketBytes = 2100, 1000, 150

const (
	// full is worded so that Refusal.AtSeriesLimit knows it, and crowded so that it does not.
	full    = "the raw store is at its series limit, which is about half of its memory ceiling; send fewer series, or raise its --max-memory"
	crowded = "the raw store must move late samples to disk before it has room for this series; retry"
)

// census counts the bytes of the head's series. It is the TSDB's SeriesLifecycleCallback.
type census struct {
	// made is for those that exist, and promised for those that writes under way may yet make.
	made, promised atomic.Int64
	// passing is the part of made that has only late samples, and leaves the head with them.
	passing atomic.Int64
	// crowded is set when a series is turned away until those have left.
	crowded atomic.Bool

	mu sync.Mutex
	// lateOnly has the series of passing, and left those that were among them until the head let them go.
	lateOnly map[chunks.HeadSeriesRef]labels.Labels
	left     map[chunks.HeadSeriesRef]labels.Labels
}

func sizeOfSeries(series labels.Labels) int64 { return seriesBytes + 2*int64(series.ByteSize()) }

func (*census) PreCreation(labels.Labels) error { return nil }

func (c *census) PostCreation(series labels.Labels) { c.made.Add(sizeOfSeries(series)) }

func (c *census) PostDeletion(deleted map[chunks.HeadSeriesRef]labels.Labels) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ref, series := range deleted {
		c.made.Add(-sizeOfSeries(series))
		if c.unmark(ref) {
			c.left[ref] = series
		}
	}
}

func (c *census) bytes(head *tsdb.Head) int64 {
	return c.made.Load() + histogramBytes*int64(head.NumNativeHistogramSeries()) + bucketBytes*int64(head.NumNativeHistogramBuckets())
}

// admit makes room for a series that the head lacks, or refuses its samples for now. Known series need no room, so a flood of
// new ones does not stop the writes of the rest. floor is the oldest time that is taken in order.
//
// A sender drops what is refused as full, so that is said only if neither other writes nor a move of late samples would change it.
func (w *write) admit(s pending, floor int64) bool {
	refuse := func(cause string) bool {
		w.refusals = append(w.refusals, rawclient.Refusal{Series: s.index, Times: rawclient.Times(s.Samples), Cause: cause, ForNow: true})
		return false
	}
	if replica.IsBeat(s.Labels) && w.keptCopyOf(s) {
		size := sizeOfSeries(s.Labels)
		w.db.census.promised.Add(size)
		w.promised, w.lasting = w.promised+size, w.lasting+size
		return true
	}
	c, limit := &w.db.census, w.db.shares.series
	newest := s.Samples[len(s.Samples)-1]
	size, used, lasts := sizeOfSeries(s.Labels), c.bytes(w.db.Head()), newest.T >= floor
	if h := newest.H; h != nil && lasts {
		size += histogramBytes + bucketBytes*int64(len(h.PositiveBuckets)+len(h.NegativeBuckets))
	}
	if used-c.passing.Load()+w.lasting+size > limit {
		return refuse(full)
	}
	if used+c.promised.Add(size) > limit+limit/8 {
		c.promised.Add(-size)
		c.crowded.Store(true)
		w.db.lateSamples.hurry.Send()
		return refuse(crowded)
	}
	if w.promised += size; lasts {
		w.lasting += size
	}
	return true
}

// keptCopyOf reports whether the write has kept a series that some beats are for. Beats follow their series.
// They need no room then, and otherwise they do: a replica whose series are all refused must not come to lead.
func (w *write) keptCopyOf(beats pending) bool {
	if len(w.refusals) == 0 {
		return true
	}
	if w.beaten == nil {
		w.beaten = map[uint64]bool{}
	}
	if w.looked < beats.index {
		kept := slices.Clone(w.series[w.looked:beats.index])
		for _, refusal := range w.refusals {
			if refusal.ForNow && refusal.Series >= w.looked && refusal.Series < beats.index {
				kept[refusal.Series-w.looked].Samples = nil
			}
		}
		for _, due := range replica.Beats(kept) {
			w.beaten[due.Labels.Hash()] = true
		}
	}
	w.looked = max(w.looked, beats.index+1)
	return w.beaten[beats.Labels.Hash()]
}

// made takes back the promise for a series in order, which the census now counts.
func (w *write) made(series labels.Labels) {
	size := sizeOfSeries(series)
	w.db.census.promised.Add(-size)
	w.promised, w.lasting = w.promised-size, w.lasting-size
}

// overfull reports whether the series are past their share, and what they really take keeps queries out.
func (db *database) overfull() bool {
	return db.census.bytes(db.Head())-db.census.passing.Load() > db.shares.series+db.shares.series/8 && db.account.Crowded()
}

// shed moves the whole head to a block, which ends all its series. They are then admitted afresh, up to the limit.
//
// It is for a store whose series were let in under another limit, or have grown since, and now leave no memory for requests.
// Nothing else would free any, since the head moves on only with writes.
func (db *database) shed() error {
	db.log.Error("The raw store's series leave no memory for requests. It moves them all to disk, and will refuse those past its limit; raise its --max-memory")
	defer db.holdWrites()()
	db.lateDue = true
	present, _ := db.window.advance()
	if present < db.Head().MinTime() {
		return nil
	}
	err := db.cut(db.Head().MinTime(), present+1)
	if cutAt, ok := db.Head().AppendableMinValidTime(); ok && cutAt > present {
		db.window.raise(present + 1)
	}
	return err
}

// encodedBytes is about the most that series take in chunks.
func encodedBytes(series []rawclient.Series) (bytes int64) {
	for _, s := range series {
		bytes += int64(encodedEach(s.Samples) * len(s.Samples))
	}
	return bytes
}

func encodedEach(samples []rawclient.Sample) int {
	if len(samples) > 0 && samples[0].H != nil {
		return samples[0].H.Size()
	}
	return 10
}
