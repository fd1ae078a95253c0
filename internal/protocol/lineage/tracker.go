package lineage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// askAgainAfter keeps a fleet that faces the wrong store, or another cluster's nodes, from asking the controller with each call.
	askAgainAfter = 10 * time.Second
	learnEvery    = 250 * time.Millisecond
	// A call from a catalog that has moved waits vetTimeout for the node's controllers, whose answer holds for vetAgainAfter.
	vetTimeout, vetAgainAfter = time.Second, 2 * time.Second
)

// Record is what a node keeps on disk. It is never behind anything that the node has saved under it.
type Record struct {
	Mark
	// Witness is a marker of the catalog that the raw store had when this agent last claimed a source, or 0.
	Witness plan.Position
}

// Tracker is the place of an agent, an aggregator or an engine in its catalog's history. A nil one saves nothing.
type Tracker struct {
	// Controller carries the node's mark, as every call must.
	Controller *controlapi.Client
	keeper     statefile.Keeper[Record]
	log        *slog.Logger
	// doubted says that a caller's mark could not be placed, and moved that a life or the cluster is new.
	doubted, moved await.Signal
	// forsaken is closed when next is set.
	forsaken chan struct{}

	// vetting guards vetted.
	vetting await.Gate
	vetted  vetted

	saving sync.Mutex
	saved  Record

	mu     sync.Mutex
	record Record
	// next is the history that stands, once the node's own is known to be lost. From then on the node makes and takes no calls.
	next  *Mark
	asked time.Time
}

// NewTracker starts from a record, which keeper has if it has any.
func NewTracker(from Record, keeper statefile.Keeper[Record], t wire.Transport, controllers []string, log *slog.Logger) *Tracker {
	k := &Tracker{keeper: keeper, log: log, record: from, doubted: await.NewSignal(), moved: await.NewSignal(), forsaken: make(chan struct{}), vetting: await.NewGate(1)}
	k.Controller = &controlapi.Client{Transport: k.Transport(t), URLs: controllers}
	return k
}

// Load reads a node's record. A node of an earlier release has only the store's identity, or nothing.
// If the record is damaged, nothing says what the node's other files were derived from, so it calls forsake.
func Load(keeper statefile.Keeper[Record], former statefile.Keeper[string], forsake func() error) (Record, error) {
	record, err := keeper.Load()
	if err == nil {
		return record, nil
	}
	cluster, _ := former.Load() // without one, the controller is asked
	if record = (Record{Mark: Mark{Cluster: cluster}}); errors.Is(err, fs.ErrNotExist) {
		return record, nil
	}
	return record, forsake()
}

// Run keeps the record on disk, and settles doubts, until ctx ends or the node's history is known to be lost. Then it returns
// the history that stands. The node must stop, delete what it derived from the catalog, and start again from that record.
func (k *Tracker) Run(ctx context.Context) *Record {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-k.forsaken:
			return &Record{Mark: *k.next}
		case <-k.doubted:
			_, _ = k.Identity(ctx, true) // the controller's reply is acted on as it passes
		case <-k.moved:
			if err := k.Save(); err != nil {
				k.log.Warn("cannot save the cluster's identity; a restart will need the controller", "err", err)
			}
		}
	}
}

// Save returns once the record on disk covers every call and reply so far.
func (k *Tracker) Save() error {
	if k == nil {
		return nil
	}
	k.saving.Lock()
	defer k.saving.Unlock()
	record := k.current()
	if reflect.DeepEqual(record, k.saved) {
		return nil
	}
	if err := k.keeper.Save(record); err != nil {
		return err
	}
	k.saved = record
	return nil
}

func (k *Tracker) current() Record {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.record
}

// Keeper returns a keeper of something that is derived from the catalog. It saves the tracker's record first.
func Keeper[T any](k *Tracker, of statefile.Keeper[T]) statefile.Keeper[T] { return derived[T]{of, k} }

type derived[T any] struct {
	statefile.Keeper[T]
	tracker *Tracker
}

func (d derived[T]) Save(value T) error {
	if err := d.tracker.Save(); err != nil {
		return err
	}
	return d.Keeper.Save(value)
}

// Identity is a rawclient.Identity.
func (k *Tracker) Identity(ctx context.Context, wrong bool) (string, error) {
	k.mu.Lock()
	known := k.record.Cluster
	ask := known == "" || wrong && time.Since(k.asked) >= askAgainAfter
	if ask && wrong {
		k.asked = time.Now()
	}
	k.mu.Unlock()
	if !ask {
		return known, nil
	}
	id, err := controlapi.Ask(ctx, k.Controller, controlapi.Store, wire.Empty{})
	if err != nil {
		return "", fmt.Errorf("asking the controller which raw store is this cluster's: %w", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.take(Mark{Cluster: cmp.Or(k.record.Cluster, id), Lives: k.record.Lives}) // a controller of an earlier release shows no mark
	return k.record.Cluster, nil
}

// Learn returns once the identity is known. It is for a node that may first need the store when the controller is down.
func (k *Tracker) Learn(ctx context.Context) {
	for {
		if id, _ := k.Identity(ctx, false); id != "" || !await.Sleep(ctx, learnEvery) {
			return
		}
	}
}

// take moves on to a later mark. The caller holds mu.
func (k *Tracker) take(m Mark) {
	m.Cluster = cmp.Or(k.record.Cluster, m.Cluster)
	if m.Cluster != k.record.Cluster || m.life() != k.record.life() {
		k.moved.Send()
	}
	k.record.Mark = m
}
