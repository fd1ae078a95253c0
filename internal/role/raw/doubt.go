package raw

import (
	"context"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
)

// doubt has writes up to a time compared with all that the store holds. It has one caller at a time.
func (db *database) doubt(through int64) { db.doubtful.Store(max(db.doubtful.Load(), through)) }

// produce is how the TSDB writes blocks. The head has their samples, or takes none in order at their times.
func (db *database) produce(parents []string, write func() ([]ulid.ULID, error)) (blocks []ulid.ULID, err error) {
	db.own.produce(parents, namedWithin, func() (names []string) {
		blocks, err = write()
		for _, id := range blocks {
			db.known[id], names = true, append(names, id.String())
		}
		return names
	})
	return blocks, err
}

// doubtStrangers doubts the times of all other blocks. Any of them may have been added, by a start too long ago to tell.
func (db *database) doubtStrangers(blocks []*tsdb.Block) {
	known := make(map[ulid.ULID]bool, len(blocks))
	for _, b := range blocks {
		if known[b.Meta().ULID] = true; !db.known[b.Meta().ULID] {
			db.doubt(newestIn(b))
		}
	}
	db.known = known
}

// newestIn returns a time that no sample of a block is after. A block of late samples ends at an even hour,
// so one that ends in the future is searched. Otherwise all live writes would be in doubt until then.
func newestIn(b *tsdb.Block) int64 {
	end := b.MaxTime() - 1
	if end <= time.Now().UnixMilli() {
		return end
	}
	reader, err := b.Index()
	if err != nil {
		return end
	}
	defer reader.Close()
	all, err := allSeries(context.Background(), reader)
	newest := never
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	for err == nil && all.Next() {
		if err = reader.Series(all.At(), &builder, &metas); err == nil && len(metas) > 0 {
			newest = max(newest, metas[len(metas)-1].MaxTime)
		}
	}
	if err != nil || all.Err() != nil {
		return end
	}
	return newest
}

func allSeries(ctx context.Context, reader tsdb.IndexReader) (index.Postings, error) {
	name, value := index.AllPostingsKey()
	return reader.Postings(ctx, name, value)
}
