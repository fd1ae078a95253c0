package raw

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// sizeShare is how many series of each block an estimate reads.
const sizeShare = 1024

// users is the store as queries see it: without markers, and able to estimate a read.
type users struct {
	storage.Queryable
	store *store
}

func (u users) Size(ctx context.Context, from, to int64, matchers []*labels.Matcher) (series, samples int64, err error) {
	size, err := u.store.size(ctx, selection{from: from, to: to, matchers: rawclient.WithoutMarkers(matchers)})
	return size.Series, size.Samples, err
}

func (s *store) serveSize(w http.ResponseWriter, r *http.Request) {
	memory.HoldOf(r.Context()).Lower()
	request, err := remoteread.Decode(w, r)
	if err != nil {
		remoteread.Refuse(w, err)
		return
	}
	if len(request.Selections) != 1 {
		http.Error(w, "send a Remote Read request of one query", http.StatusBadRequest)
		return
	}
	only := request.Selections[0]
	size, err := s.size(r.Context(), newSelection(only.From, only.To, only.Matchers))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(size) // The client may have gone.
}

// size takes the series of the fullest block, since blocks share theirs. Blocks that overlap may share samples too,
// as the head and the blocks of late samples do after a restart, so of those it takes the fullest.
// It leaves out late samples that are not yet in a block.
func (s *store) size(ctx context.Context, selection selection) (size rawclient.Size, err error) {
	db, err := s.acquire()
	if err != nil {
		return size, err
	}
	defer db.users.Done()
	charged := memory.Share{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	if err := db.chargeSelect(ctx, selection, &charged); err != nil {
		return size, err
	}
	// While a querier is open, the head keeps its chunks.
	q, err := db.ChunkQuerier(selection.from, selection.to)
	if err != nil {
		return size, err
	}
	defer q.Close()
	blocks := []tsdb.BlockReader{tsdb.NewRangeHead(db.Head(), max(selection.from, db.Head().MinTime()), selection.to)}
	for _, block := range db.Blocks() {
		if block.OverlapsClosedInterval(selection.from, selection.to) {
			blocks = append(blocks, block)
		}
	}
	slices.SortFunc(blocks, func(a, b tsdb.BlockReader) int { return cmp.Compare(a.Meta().MinTime, b.Meta().MinTime) })
	// end and most belong to the latest run of blocks that overlap.
	end, most := int64(math.MinInt64), int64(0)
	for _, block := range blocks {
		own, err := sizeIn(ctx, block, selection)
		if err != nil {
			return size, err
		}
		if block.Meta().MinTime >= end {
			most = 0
		}
		size = rawclient.Size{Series: max(size.Series, own.Series), Samples: size.Samples + max(0, own.Samples-most)}
		end, most = max(end, block.Meta().MaxTime), max(most, own.Samples)
	}
	return size, nil
}

func sizeIn(ctx context.Context, block tsdb.BlockReader, selection selection) (size rawclient.Size, err error) {
	indexReader, err := block.Index()
	if err != nil {
		return size, err
	}
	defer indexReader.Close()
	chunkReader, err := block.Chunks()
	if err != nil {
		return size, err
	}
	defer chunkReader.Close()
	postings, err := tsdb.PostingsForMatchers(ctx, indexReader, slices.Clone(selection.matchers)...)
	if err != nil {
		return size, err
	}
	share, matched := reservoir(postings)
	if postings.Err() != nil || matched == 0 {
		return size, postings.Err()
	}
	set := tsdb.NewBlockChunkSeriesSet(block.Meta().ULID, indexReader, chunkReader, tombstones.NewMemTombstones(),
		index.NewListPostings(share), selection.from, selection.to, false)
	var it chunks.Iterator
	var series, samples tally
	for set.Next() && ctx.Err() == nil {
		count := 0
		for it = set.At().Iterator(it); it.Next(); {
			count += it.At().Chunk.NumSamples()
		}
		series.add(1)
		samples.add(float64(count))
	}
	return rawclient.Size{Series: series.atLeast(len(share), matched), Samples: samples.atLeast(len(share), matched)}, set.Err()
}

// tally adds up a number for each series of a share. One that is never added counts as 0.
type tally struct{ sum, squares float64 }

func (t *tally) add(v float64) { t.sum, t.squares = t.sum+v, t.squares+v*v }

// atLeast scales the sum of a share to all series, less three standard errors. So a rare long series that
// happens to be in the share gets no query refused.
func (t *tally) atLeast(share int, all int64) int64 {
	n, total := float64(share), float64(all)
	mean := t.sum / n
	variance := max(0, t.squares/n-mean*mean) / n * (1 - n/total)
	return int64(math.Round(total * max(0, mean-3*math.Sqrt(variance))))
}

// reservoir returns an even share of the postings, in order, and how many there are. The same postings give the same share.
func reservoir(postings index.Postings) (share []storage.SeriesRef, count int64) {
	random := rand.New(rand.NewPCG(1, 1))
	for ; postings.Next(); count++ {
		if count < sizeShare {
			share = append(share, postings.At())
		} else if i := random.Int64N(count + 1); i < sizeShare {
			share[i] = postings.At()
		}
	}
	slices.Sort(share)
	return share, count
}
