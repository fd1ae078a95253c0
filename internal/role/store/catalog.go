package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	catalogVersion = 1
	// maxCatalogTail bounds the records since the last snapshot, and entryBytes is what each takes beside its data.
	maxCatalogTail = 128 << 20
	entryBytes     = 128
	// longestFollow caps how long a follower may wait for a record.
	longestFollow = 30 * time.Second
	snapshotName  = "snapshot"
)

// catalogLog is the state machine of the catalog's log: a snapshot, and the records after it. Both are opaque here.
//
// Each record names the one that it must follow, and takes effect only if it does. That is decided as it is applied, so
// no append can slip past another, or past a gap, while it waits to become durable.
type catalogLog struct {
	objects *objectlog.Log
	// snapshotting is held while a snapshot is stored.
	snapshotting await.Gate
	// lost is why the snapshot could not be loaded.
	lost error

	mu    sync.Mutex
	state catalogState
	// changed is closed, and replaced, when state gains an entry.
	changed chan struct{}
}

// catalogState is never changed in place.
type catalogState struct {
	// snapshot stands for all entries up to its id. It is zero if there has been none.
	snapshot catalogEntry
	tail     []catalogEntry
}

// catalogEntry is a record that took effect, or a gap.
type catalogEntry struct {
	id   objectlog.RecordID
	data []byte
	gap  *objectlog.Gap
}

// catalogRecord is a record as the log stores it.
type catalogRecord struct {
	Version int                `cbor:"1,keyasint"`
	After   objectlog.RecordID `cbor:"2,keyasint"`
	Data    []byte             `cbor:"3,keyasint"`
}

// catalogCheckpoint describes the snapshot, whose bytes are in the checkpoint's one folder. With Gap there is none.
type catalogCheckpoint struct {
	Version  int                `cbor:"1,keyasint"`
	Through  objectlog.RecordID `cbor:"2,keyasint"`
	Checksum uint32             `cbor:"3,keyasint"`
	Gap      *objectlog.Gap     `cbor:"4,keyasint,omitempty"`
}

func (s catalogState) last() catalogEntry {
	if len(s.tail) == 0 {
		return s.snapshot
	}
	return s.tail[len(s.tail)-1]
}

// after returns the entries of the tail that follow a record of this log.
func (s catalogState) after(id objectlog.RecordID) []catalogEntry {
	first, _ := slices.BinarySearchFunc(s.tail, id.Seq+1, func(e catalogEntry, seq uint64) int { return cmp.Compare(e.id.Seq, seq) })
	return s.tail[first:]
}

// hasEntry reports whether an id is that of the snapshot, or of an entry after it.
func (s catalogState) hasEntry(id objectlog.RecordID) bool {
	s.tail = s.tail[:len(s.tail)-len(s.after(id))]
	return s.last().id == id
}

func (s catalogState) tailBytes() (size int) {
	for _, e := range s.tail {
		size += entryBytes + len(e.data)
	}
	return size
}

func openCatalog(ctx context.Context, store *objectlog.Store, claim objectlog.Claim, options objectlog.Options) (*catalogLog, error) {
	c := &catalogLog{snapshotting: await.NewGate(1), changed: make(chan struct{})}
	objects, err := store.Take(ctx, claim, c, options)
	if err != nil {
		return nil, err
	}
	c.objects = objects
	if c.lost != nil {
		err := c.replaceWithGap(ctx)
		if err != nil {
			objects.Close()
			return nil, err
		}
	}
	return c, nil
}

func (c *catalogLog) isEmpty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.last().id == objectlog.RecordID{}
}

// Load implements objectlog.Machine.
func (c *catalogLog) Load(ctx context.Context, checkpoint objectlog.Checkpoint, data bucket.Bucket) error {
	if len(checkpoint.State) == 0 {
		return nil
	}
	var saved catalogCheckpoint
	err := wire.Decoder.Unmarshal(checkpoint.State, &saved)
	if err != nil {
		return err
	}
	if saved.Version != catalogVersion {
		return fmt.Errorf("the catalog's snapshot has version %d; upgrade this node", saved.Version)
	}
	c.state.snapshot = catalogEntry{id: saved.Through, gap: saved.Gap}
	if len(checkpoint.Folders) == 0 {
		return nil
	}
	state, err := bucket.ReadAll(ctx, data, checkpoint.Folders[0]+snapshotName)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		c.lost = errors.New("the catalog's snapshot is missing")
	case err != nil && !errors.Is(err, bucket.ErrUnreadable):
		return err
	case err != nil, durable.Checksum(state) != saved.Checksum:
		c.lost = errors.New("the catalog's snapshot is damaged")
	default:
		c.state.snapshot.data = state
	}
	return nil
}

// replaceWithGap makes a gap the whole catalog, since records mean nothing without the snapshot before them.
func (c *catalogLog) replaceWithGap(ctx context.Context) error {
	now := time.Now().UnixMilli()
	err := c.objects.WriteGap(ctx, c.lost.Error(), now, now)
	if err != nil {
		return err
	}
	state, _ := c.current()
	return c.checkpoint(ctx, state.last())
}

// Apply implements objectlog.Machine.
func (c *catalogLog) Apply(record objectlog.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := catalogEntry{id: record.ID, gap: record.Gap}
	if record.Gap == nil {
		var stored catalogRecord
		err := wire.Decoder.Unmarshal(record.Data, &stored)
		if err != nil {
			return err
		}
		if stored.Version != catalogVersion {
			return fmt.Errorf("a record of the catalog has version %d; upgrade this node", stored.Version)
		}
		if stored.After != c.state.last().id {
			return nil
		}
		entry.data = stored.Data
	}
	c.state.tail = append(c.state.tail, entry)
	close(c.changed)
	c.changed = make(chan struct{})
	return nil
}

func (c *catalogLog) current() (_ catalogState, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state, c.changed
}

// latest returns the state with all that any owner has acknowledged, if the log contains a caller's position.
func (c *catalogLog) latest(ctx context.Context, known objectlog.Position) (_ catalogState, changed <-chan struct{}, _ error) {
	err := c.objects.Contains(ctx, known)
	if err != nil {
		return catalogState{}, nil, err
	}
	_, err = c.objects.Head(ctx)
	if err != nil {
		return catalogState{}, nil, err
	}
	state, changed := c.current()
	return state, changed, nil
}

func (c *catalogLog) append(ctx context.Context, request storeapi.CatalogAppend) (objectlog.Position, error) {
	after := request.After.RecordID
	state, _, err := c.latest(ctx, request.After)
	if err != nil {
		return objectlog.Position{}, err
	}
	if state.last().id == after {
		if state.tailBytes()+len(request.Data) > maxCatalogTail {
			return objectlog.Position{}, wire.Errorf(wire.Busy, "the catalog would have over %d MiB of records; store a snapshot first", maxCatalogTail>>20)
		}
		err := c.write(ctx, catalogRecord{Version: catalogVersion, After: after, Data: request.Data})
		if err != nil {
			return objectlog.Position{}, err
		}
		state, _ = c.current()
	}
	// The same record at the same place is this one, or an earlier attempt whose reply was lost.
	next := state.after(after)
	if state.hasEntry(after) && len(next) > 0 && next[0].gap == nil && bytes.Equal(next[0].data, request.Data) {
		return c.objects.Position(next[0].id), nil
	}
	return objectlog.Position{}, wire.Errorf(storeapi.Conflict, "the catalog has changed since the caller read it")
}

func (c *catalogLog) write(ctx context.Context, record catalogRecord) error {
	encoded, err := cbor.Marshal(record)
	if err != nil {
		return err
	}
	pending, err := c.objects.Append(encoded, nil)
	if err != nil {
		return err
	}
	_, err = pending.Wait(ctx)
	return err
}

func (c *catalogLog) follow(ctx context.Context, request storeapi.CatalogFollow) (changes storeapi.CatalogChanges, _ error) {
	after := request.After.RecordID
	state, changed, err := c.latest(ctx, request.After)
	if err != nil {
		return changes, err
	}
	if state.last().id.Seq <= after.Seq {
		select {
		case <-changed:
		case <-await.After(min(request.Wait, longestFollow)):
		case <-c.objects.Done():
		case <-ctx.Done():
		}
		state, _ = c.current()
	}
	if after.Seq < state.snapshot.id.Seq {
		changes.Snapshot = new(c.shown(state.snapshot))
	}
	for _, entry := range state.after(after) {
		changes.Records = append(changes.Records, c.shown(entry))
	}
	return changes, nil
}

func (c *catalogLog) shown(e catalogEntry) storeapi.CatalogRecord {
	return storeapi.CatalogRecord{Position: c.objects.Position(e.id), Data: e.data, Gap: e.gap}
}

// saveSnapshot replaces the entries up to a position. It does nothing if a snapshot already covers that.
func (c *catalogLog) saveSnapshot(ctx context.Context, snapshot storeapi.CatalogRecord) error {
	err := c.snapshotting.Enter(ctx)
	if err != nil {
		return err
	}
	defer c.snapshotting.Leave()
	through := snapshot.Position.RecordID
	state, _, err := c.latest(ctx, snapshot.Position)
	if err != nil || through.Seq <= state.snapshot.id.Seq {
		return err
	}
	if !state.hasEntry(through) {
		return wire.Errorf(wire.Invalid, "a snapshot must end at a record of the catalog")
	}
	folder, done := c.objects.NewFolder()
	defer done()
	err = bucket.PutBytes(ctx, c.objects.Data(), folder+snapshotName, snapshot.Data)
	if err != nil {
		return err
	}
	return c.checkpoint(ctx, catalogEntry{id: through, data: snapshot.Data}, folder)
}

func (c *catalogLog) checkpoint(ctx context.Context, snapshot catalogEntry, folders ...string) error {
	saved, err := cbor.Marshal(catalogCheckpoint{Version: catalogVersion, Through: snapshot.id, Checksum: durable.Checksum(snapshot.data), Gap: snapshot.gap})
	if err != nil {
		return err
	}
	err = c.objects.Checkpoint(ctx, objectlog.Checkpoint{Through: snapshot.id.Seq, State: saved, Folders: folders})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state = catalogState{snapshot: snapshot, tail: slices.Clone(c.state.after(snapshot.id))}
	return nil
}
