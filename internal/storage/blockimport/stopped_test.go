package blockimport

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// takeLog opens a store, or makes one of so many logs, and takes a log as a node does.
func takeLog(t *testing.T, b bucket.Bucket, logs, number int) *samplelog.Log {
	store, err := objectlog.OpenOrCreate(t.Context(), b, objectlog.Settings{Logs: logs, SourceLabels: plan.DefaultSourceLabels()})
	require.NoError(t, err)
	status, err := store.Peek(t.Context(), number)
	require.NoError(t, err)
	config := samplelog.Config{Options: objectlog.Options{Interval: time.Microsecond}}
	log, err := samplelog.Open(t.Context(), store, objectlog.Claim{Log: number, After: status.Epoch, Owner: objectlog.Owner{ID: "raw-0"}}, config)
	require.NoError(t, err)
	return log
}

// stored returns all that a store shows, and checks that a record names each source of it.
func stored(t *testing.T, b bucket.Bucket, logs int) []string {
	var taken []*samplelog.Log
	for number := range logs {
		taken = append(taken, takeLog(t, b, logs, number))
		defer taken[number].Close()
	}
	return shownBy(t, taken...)
}

func shownBy(t *testing.T, logs ...*samplelog.Log) []string {
	var all []series.Series
	for _, log := range logs {
		snapshot, err := log.Snapshot(t.Context())
		require.NoError(t, err)
		q, err := snapshot.Querier(-day, time.Now().UnixMilli()+day)
		require.NoError(t, err)
		defer q.Close()
		set := q.Select(t.Context(), true, nil)
		for set.Next() {
			samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
			require.NoError(t, err)
			all = append(all, series.Series{Labels: set.At().Labels(), Samples: samples})
			_, named := snapshot.Source(plan.DefaultSourceLabels().Of(set.At().Labels()))
			assert.True(t, named, set.At().Labels())
		}
		require.NoError(t, set.Err())
	}
	return linesOf(all...)
}

func TestAnImportIntoAStoppedFolderKeepsAcknowledgedValues(t *testing.T) {
	folder, err := bucket.OpenFolder(t.TempDir())
	require.NoError(t, err)
	defer folder.Close()
	at := time.Now().Add(-time.Hour).UnixMilli()
	log := takeLog(t, folder, 1, 0)
	write := func(one series.Series) {
		reply, err := log.Write(t.Context(), samplelog.Write{Series: []series.Series{one}})
		require.NoError(t, err)
		require.Empty(t, reply.Refusals)
	}
	write(floats(`m{host="a"}`, at, 1))
	require.NoError(t, log.Cut(t.Context()))
	write(floats(`m{host="a"}`, at+2, 2, at+3, 3))
	log.Close()

	block := makeBlock(t, t.TempDir(), "", floats(`m{host="a"}`, at, 9, at+1, 9, at+2, 9, at+3, 3), floats(`m{host="b",r="x"}`, at, 9))
	p, err := Prepare(t.Context(), []string{block}, Options{ReplicaLabels: []string{"r"}})
	require.NoError(t, err)
	for _, want := range []Counts{{Added: 2, Repeated: 1, Conflicts: 2}, {Repeated: 3, Conflicts: 2}} {
		result, err := p.RunStopped(t.Context(), folder, nil)
		require.NoError(t, err)
		assert.Equal(t, want, result.Counts)
		assert.Equal(t, linesOf(
			floats(`m{host="a"}`, at, 1, at+1, 9, at+2, 2, at+3, 3),
			floats(`m{host="b",__terrace_replica="/x"}`, at, 9),
			floats(`__terrace_beat_v1{host="b",__terrace_replica="/x"}`, at, 1),
		), stored(t, folder, 1))
	}
}

func TestAStoppedImportLeavesALiveOwnerAlone(t *testing.T) {
	b := buckettest.NewMemory()
	log := takeLog(t, b, 1, 0)
	defer log.Close()
	_, err := new(Plan).RunStopped(t.Context(), b, nil)
	assert.ErrorContains(t, err, "raw-0 has not given up log 0")
	_, err = log.Head(t.Context())
	assert.NoError(t, err)
}

func TestAnImportCanBeKilledAtAnyWriteAndRunAgain(t *testing.T) {
	var all []series.Series
	for host := range 4 {
		all = append(all, floats(fmt.Sprintf(`m{host="%d"}`, host), 1, 1, day, 2))
	}
	p, err := Prepare(t.Context(), []string{makeBlock(t, t.TempDir(), "", all...)}, Options{})
	require.NoError(t, err)
	want := linesOf(all...)
	synctest.Test(t, func(t *testing.T) {
		empty := buckettest.NewMemory()
		_, err := objectlog.OpenOrCreate(t.Context(), empty, objectlog.Settings{Logs: 2, SourceLabels: plan.DefaultSourceLabels()})
		require.NoError(t, err)
		var sizes []int
		for allowed, killed := int64(0), true; killed; allowed++ {
			b := empty.Clone()
			ctx, kill := context.WithCancel(t.Context())
			var writes atomic.Int64
			dying := buckettest.NewFaulty(b, func(r buckettest.Request) buckettest.Fault {
				if !r.Writes() || writes.Add(1) <= allowed {
					return buckettest.Fault{}
				}
				kill()
				return buckettest.Fault{Err: buckettest.ErrInjected}
			})
			_, err := p.RunStopped(ctx, dying, nil)
			kill()
			killed = err != nil
			partial := stored(t, b.Clone(), 2)
			require.Subset(t, want, partial)
			sizes = append(sizes, len(partial))

			result, err := p.RunStopped(t.Context(), b, nil)
			require.NoError(t, err)
			require.Equal(t, Counts{Added: int64(len(want) - len(partial)), Repeated: int64(len(partial))}, result.Counts)
			require.Equal(t, want, stored(t, b, 2))
		}
		slices.Sort(sizes)
		assert.GreaterOrEqual(t, len(slices.Compact(sizes)), 3, "kills must fall before, between and after the days")
	})
}

func TestAStoppedStoreTakesNoMoreSourcesThanItsNodeHadRoomFor(t *testing.T) {
	b := buckettest.NewMemory()
	serve := func(bytes int64) {
		store, err := objectlog.OpenOrCreate(t.Context(), b, objectlog.Settings{Logs: 1, SourceLabels: plan.DefaultSourceLabels()})
		require.NoError(t, err)
		status, err := store.Peek(t.Context(), 0)
		require.NoError(t, err)
		claim := objectlog.Claim{After: status.Epoch, Owner: objectlog.Owner{ID: "raw-0"}, Server: objectlog.Server{ID: "raw-0", Bytes: bytes}}
		log, err := samplelog.Open(t.Context(), store, claim, samplelog.Config{})
		require.NoError(t, err)
		defer log.Close()
		require.NoError(t, log.Objects().Release(t.Context(), objectlog.Owner{}))
	}
	importHosts := func(count int) error {
		var all []series.Series
		for i := range count {
			all = append(all, floats(fmt.Sprintf(`m{host="%d"}`, i), 10, 1))
		}
		p, err := Prepare(t.Context(), []string{makeBlock(t, t.TempDir(), "", all...)}, Options{})
		require.NoError(t, err)
		defer p.Close()
		_, err = p.RunStopped(t.Context(), b, nil)
		return err
	}

	serve(20 << 10)
	require.NoError(t, importHosts(2))
	require.ErrorContains(t, importHosts(500), "on the raw node raw-0", "the first import's claim has kept the fact")
	serve(20 << 20)
	require.NoError(t, importHosts(500))
}
