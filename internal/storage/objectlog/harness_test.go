package objectlog_test

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// item is a record as a ledger keeps it. The text of a gap is empty.
type item struct {
	ID   objectlog.RecordID
	Text string
}

// ledger is a Machine that keeps every record. Its checkpoints hold them all in one file of a new folder.
type ledger struct {
	mu    sync.Mutex
	items []item
}

func (m *ledger) Load(ctx context.Context, c objectlog.Checkpoint, data bucket.Bucket) error {
	if len(c.Folders) == 0 {
		return nil
	}
	content, err := bucket.ReadAll(ctx, data, string(c.State))
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(content)).Decode(&m.items)
}

func (m *ledger) Apply(r objectlog.Record) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, item{ID: r.ID, Text: string(r.Data)})
	return nil
}

func (m *ledger) all() []item {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clip(m.items)
}

func (m *ledger) texts() []string {
	var texts []string
	for _, it := range m.all() {
		if it.Text != "" {
			texts = append(texts, it.Text)
		}
	}
	return texts
}

// owner is a node that holds a log.
type owner struct {
	*objectlog.Log
	*ledger
	path *buckettest.Faulty
}

// takeLog takes a log from whoever has it.
func takeLog(ctx context.Context, b bucket.Bucket, log int, options objectlog.Options) (*owner, error) {
	store, err := objectlog.Open(ctx, b)
	if err != nil {
		return nil, err
	}
	status, err := store.Peek(ctx, log)
	if err != nil {
		return nil, err
	}
	o := &owner{ledger: &ledger{}}
	claim := objectlog.Claim{Log: log, After: status.Epoch, Owner: objectlog.Owner{ID: "node", Address: fmt.Sprint("address-", status.Epoch)}}
	o.Log, err = store.Take(ctx, claim, o.ledger, options)
	return o, err
}

// cutAt makes a checkpoint of the first items of the ledger.
func (o *owner) cutAt(ctx context.Context, items []item) error {
	return o.cutSlowly(ctx, items, 0)
}

// cutSlowly waits between filling the folder and naming it.
func (o *owner) cutSlowly(ctx context.Context, items []item, wait time.Duration) error {
	if len(items) == 0 {
		return nil
	}
	var content bytes.Buffer
	err := gob.NewEncoder(&content).Encode(items)
	if err != nil {
		return err
	}
	folder, done := o.NewFolder()
	defer done()
	key := folder + "items"
	err = bucket.PutBytes(ctx, o.Data(), key, content.Bytes())
	if err != nil {
		return err
	}
	time.Sleep(wait)
	return o.Checkpoint(ctx, objectlog.Checkpoint{Through: items[len(items)-1].ID.Seq, State: []byte(key), Folders: []string{folder}})
}

func (o *owner) tryWrite(ctx context.Context, text string) (objectlog.Position, error) {
	pending, err := o.Append([]byte(text), nil)
	if err != nil {
		return objectlog.Position{}, err
	}
	return pending.Wait(ctx)
}

// write puts each text in a segment of its own, and returns the last position.
func (o *owner) write(t testing.TB, texts ...string) (last objectlog.Position) {
	t.Helper()
	for _, text := range texts {
		var err error
		last, err = o.tryWrite(t.Context(), text)
		require.NoError(t, err)
	}
	return last
}

// cut makes a checkpoint of all records, and deletes what that frees.
func (o *owner) cut(t testing.TB) {
	t.Helper()
	require.NoError(t, o.cutAt(t.Context(), o.all()))
	require.NoError(t, o.Sweep(t.Context()))
}

func (o *owner) gaps(t testing.TB) []objectlog.Gap {
	t.Helper()
	head, err := o.Head(t.Context())
	require.NoError(t, err)
	return head.Gaps
}

// world is a store of one data log in memory, under a simulated clock.
type world struct {
	*buckettest.Memory
	t     *testing.T
	store *objectlog.Store
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t, buckettest.NewMemory())) })
}

func newWorld(t *testing.T, memory *buckettest.Memory) *world {
	t.Helper()
	return &world{Memory: memory, t: t, store: createStore(t, memory)}
}

var oneLog = objectlog.Settings{Logs: 1, SourceLabels: []string{"host"}}

func createStore(t testing.TB, b bucket.Bucket) *objectlog.Store {
	t.Helper()
	store, err := objectlog.OpenOrCreate(t.Context(), b, oneLog)
	require.NoError(t, err)
	return store
}

// mustTake takes log 0 by a path of its own, and closes it when the test ends.
func mustTake(t testing.TB, b bucket.Bucket) *owner {
	t.Helper()
	path := buckettest.NewFaulty(b, nil)
	o, err := takeLog(t.Context(), path, 0, objectlog.Options{})
	require.NoError(t, err)
	o.path = path
	t.Cleanup(func() {
		o.Close()
		path.Wait()
	})
	return o
}

// take returns a new owner that has nothing left to do.
func (w *world) take() *owner {
	w.t.Helper()
	o := mustTake(w.t, w.Memory)
	synctest.Wait()
	return o
}

// logPrefix returns that of log 0 in the newest store.
func (w *world) logPrefix() string {
	return strings.TrimSuffix(slices.Max(w.Keys("/store")), "store") + "logs/0/"
}

func (w *world) peek() objectlog.Status {
	w.t.Helper()
	status, err := w.store.Peek(w.t.Context(), 0)
	require.NoError(w.t, err)
	return status
}

// when gives a fault to the requests of one kind whose keys contain part.
func when(op buckettest.Op, part string, fault buckettest.Fault) buckettest.Plan {
	return func(r buckettest.Request) buckettest.Fault {
		if r.Op == op && strings.Contains(r.Key, part) {
			return fault
		}
		return buckettest.Fault{}
	}
}

// before calls do just ahead of the first request of one kind whose key contains part. Others like it wait meanwhile.
func before(op buckettest.Op, part string, do func()) buckettest.Plan {
	first, done := make(chan struct{}, 1), make(chan struct{})
	return func(r buckettest.Request) buckettest.Fault {
		if r.Op == op && strings.Contains(r.Key, part) {
			select {
			case first <- struct{}{}:
				defer close(done)
				do()
			case <-done:
			}
		}
		return buckettest.Fault{}
	}
}
