package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func (w *world) controller() *storeapi.Client { return w.client(wire.Controller, "controller") }

func (w *world) appendCatalog(after objectlog.Position, text string) objectlog.Position {
	w.t.Helper()
	position, err := w.controller().AppendCatalog(w.t.Context(), after, []byte(text))
	require.NoError(w.t, err)
	return position
}

// catalog returns in words what follows a position, and the position of the last of it.
func (w *world) catalog(after objectlog.Position) (texts []string, last objectlog.Position) {
	changes, err := w.controller().FollowCatalog(w.t.Context(), after, 0)
	require.NoError(w.t, err)
	add := func(prefix string, record storeapi.CatalogRecord) {
		if record.Gap != nil {
			prefix += "gap"
		}
		texts, last = append(texts, prefix+string(record.Data)), record.Position
	}
	if changes.Snapshot != nil {
		add("snapshot: ", *changes.Snapshot)
	}
	for _, record := range changes.Records {
		add("", record)
	}
	return texts, last
}

func (w *world) restartCatalogOwner() {
	owner := w.status(objectlog.Catalog).Owner.ID
	w.nodes[owner].kill()
	w.start(owner)
}

var origin objectlog.Position

func TestOfRacingCatalogAppendsOneWins(t *testing.T) {
	inWorld(t, 1, twoNodes, func(t *testing.T, w *world) {
		var wins atomic.Int32
		var racers sync.WaitGroup
		for i := range 8 {
			racers.Go(func() {
				_, err := w.controller().AppendCatalog(t.Context(), origin, fmt.Append(nil, "leader ", i))
				if !wire.Is(err, storeapi.Conflict) && assert.NoError(t, err) {
					wins.Add(1)
				}
			})
		}
		racers.Wait()
		require.EqualValues(t, 1, wins.Load())
		texts, last := w.catalog(origin)
		require.Len(t, texts, 1)
		w.appendCatalog(last, "next")

		w.restartCatalogOwner()
		assert.Equal(t, last, w.appendCatalog(origin, texts[0]), "a repeat of the winner gets the same answer")
		replayed, _ := w.catalog(origin)
		assert.Equal(t, []string{texts[0], "next"}, replayed)
	})
}

func TestAFollowerWaitsForTheNextRecord(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		first := w.appendCatalog(origin, "a")
		changes, err := w.controller().FollowCatalog(t.Context(), first, 5*time.Second)
		require.NoError(t, err)
		assert.Zero(t, changes)

		time.AfterFunc(3*time.Second, func() { w.appendCatalog(first, "b") })
		began := time.Now()
		changes, err = w.controller().FollowCatalog(t.Context(), first, 20*time.Second)
		require.NoError(t, err)
		assert.Len(t, changes.Records, 1)
		assert.Less(t, time.Since(began), 4*time.Second)
		time.Sleep(time.Second)
	})
}

func TestASnapshotStandsForTheCatalogsRecords(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a := w.appendCatalog(origin, "a")
		b := w.appendCatalog(a, "b")
		w.appendCatalog(b, "c")
		require.NoError(t, w.controller().SnapshotCatalog(t.Context(), b, []byte("ab")))
		require.NoError(t, w.controller().SnapshotCatalog(t.Context(), a, []byte("older")))
		for range 2 {
			texts, _ := w.catalog(a)
			assert.Equal(t, []string{"snapshot: ab", "c"}, texts)
			texts, _ = w.catalog(b)
			assert.Equal(t, []string{"c"}, texts)
			_, err := w.controller().AppendCatalog(t.Context(), a, []byte("c"))
			requireCode(t, storeapi.Conflict, err)
			w.restartCatalogOwner()
		}
	})
}

func TestALostSnapshotLeavesOneGapInPlaceOfTheCatalog(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a := w.appendCatalog(origin, "a")
		b := w.appendCatalog(a, "b")
		require.NoError(t, w.controller().SnapshotCatalog(t.Context(), a, []byte("a")))
		w.bucket.Damage(w.bucket.Keys("/" + snapshotName)[0], 0)
		w.restartCatalogOwner()
		texts, gap := w.catalog(b)
		assert.Equal(t, []string{"snapshot: gap"}, texts)
		w.appendCatalog(gap, "anew")
		w.restartCatalogOwner()
		texts, _ = w.catalog(origin)
		assert.Equal(t, []string{"snapshot: gap", "anew"}, texts)
	})
}

func TestNoControllerAppendsPastARestoreThatItHasNotSeen(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a := w.appendCatalog(origin, "a")
		backup := w.backUp()
		b := w.appendCatalog(a, "b")
		_, err := objectlog.Restore(t.Context(), backup, w.bucket, objectlog.RestoreOptions{Replace: true})
		require.NoError(t, err)

		texts, _ := w.catalog(origin)
		assert.Equal(t, []string{"a", "gap"}, texts)
		_, err = w.controller().AppendCatalog(t.Context(), a, []byte("c"))
		requireCode(t, storeapi.Conflict, err)
		_, err = w.controller().AppendCatalog(t.Context(), b, []byte("c"))
		requireCode(t, storeapi.Lacking, err)
		_, err = w.controller().FollowCatalog(t.Context(), b, 0)
		requireCode(t, storeapi.Lacking, err)
	})
}

func FuzzCatalogRecord(f *testing.F) {
	record, err := cbor.Marshal(catalogRecord{Version: catalogVersion, Data: []byte("a")})
	require.NoError(f, err)
	f.Add(record)
	f.Fuzz(func(t *testing.T, data []byte) {
		c := &catalogLog{changed: make(chan struct{})}
		if c.Apply(objectlog.Record{ID: objectlog.RecordID{Seq: 1}, Data: data}) != nil {
			require.Empty(t, c.state.tail)
		}
		if c.Load(t.Context(), objectlog.Checkpoint{State: data}, nil) != nil {
			require.Zero(t, c.state.snapshot)
		}
	})
}
