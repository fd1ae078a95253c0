// Package store is a node of the raw store. It owns some of the logs in a folder or a bucket, answers the calls of
// package storeapi for them, and serves users the Prometheus APIs over all logs. docs/concepts/store.md is its manual.
//
// Start with node.go. serve.go routes each call to its log, append.go takes a write, and read.go serves a read.
// manager.go decides which logs the node owns. The logs themselves are in packages samplelog and objectlog.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/directory"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/upgrade"
)

const (
	// reopenEvery is how often a node tries to open a store that is out of reach, or is being restored.
	reopenEvery = time.Second
	// buildBytes covers the buffers of building a block, however small. Only a cut frees the logs' memory, so if they
	// could fill this too, a full node would never take a write again.
	buildBytes = 128 << 20
	// LeastCeiling is the memory that a node needs.
	LeastCeiling = 2 * buildBytes
)

// Env is what a Node runs on.
type Env struct {
	// Self is the node's id, and the URL at which its calls are served.
	Self objectlog.Owner
	// Dir has the id of the node's store, and scratch files.
	Dir    string
	Bucket bucket.Bucket
	// NeedsStore forbids the node to make a store.
	NeedsStore bool
	// HTTP calls other raw nodes.
	HTTP *http.Client
	// Credential is nil if links are not secured.
	Credential *certs.Credential
	// Account is nil if memory is not bounded.
	Account *memory.Account
	// Cores is how many the node shares out among its work. 0 means GOMAXPROCS.
	Cores  int
	Logger *slog.Logger
}

// Node is one raw node. It is safe for concurrent use.
type Node struct {
	env       Env
	config    Config
	binding   *storeapi.Binding
	resources *samplelog.Resources
	budget    int64
	admission *admission
	metrics   *metrics
	// client reaches all logs for users' requests.
	client      *storeapi.Client
	useEvidence useEvidence
	clocks      callerClocks
	rosterRelay rosterRelay
	// hasServed is set once a store has been opened. Only run's goroutine uses it.
	hasServed bool

	// directory has what aggregators have announced.
	directory directory.Directory

	// ctx ends when the node does. Its cause is the failure, if there was one.
	ctx     context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup

	mu sync.Mutex
	// manager is nil while no store is open.
	manager *logManager
	// unready is why the node is not ready, or nil.
	unready error
	leaving bool
}

// Start returns a node that opens its store, and takes logs, in the background. It makes the store if there has never
// been one, unless the Env forbids that. The caller must close it.
func Start(env Env, config Config) (*Node, error) {
	err := config.check()
	if err != nil {
		return nil, err
	}
	binding, err := storeapi.LoadBinding(env.Dir, objectlog.StoreID(config.ReplaceStore))
	if err != nil {
		return nil, err
	}
	n := &Node{env: env, config: config, binding: binding, unready: errors.New("opening the store")}
	if binding.ID() == "" {
		n.useEvidence.listenUntil = time.Now().Add(firstCallWithin)
	}
	n.client, err = storeapi.NewClient(storeapi.Config{
		Addresses: []string{env.Self.Address}, HTTP: env.HTTP, Binding: binding, Account: env.Account, Local: n.localView, LocalPace: n.localPace,
	})
	if err != nil {
		return nil, fmt.Errorf("--advertise: %w", err)
	}
	n.admission = newAdmission(env.Cores, n.isFolder(), env.Logger)
	n.metrics = newMetrics(n)
	n.shareResources()
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.running.Go(n.run)
	n.running.Go(n.shareRosters)
	n.running.Go(n.shareTeams)
	return n, nil
}

func (n *Node) isFolder() bool { return bucket.IsExclusive(n.env.Bucket) }

// shareResources gives the logs half of what builds leave of the ceiling. The rest is for caches, requests and garbage.
func (n *Node) shareResources() {
	ceiling := cmp.Or(n.env.Account.Usage().Ceiling, math.MaxInt64/2)
	builds := max(1, min(int64(runtime.GOMAXPROCS(0)/4), ceiling/(16*buildBytes)))
	n.budget = (ceiling - builds*buildBytes) / 2
	scratch := filepath.Join(n.env.Dir, "scratch")
	err := errors.Join(os.RemoveAll(scratch), os.MkdirAll(scratch, 0o750))
	if err != nil {
		n.env.Logger.Warn("Cannot make a folder for building blocks", "err", err) // A full disk must still serve reads.
	}
	n.resources = samplelog.NewResources(samplelog.ResourceConfig{
		Bytes:   n.budget,
		Builds:  int(builds),
		Account: n.env.Account,
		Cache:   blocks.NewCache(int(min(ceiling/16, 1<<30)), n.env.Account),
		Scratch: scratch,
	})
}

// run serves the store, and after a restore the one that has taken its place.
func (n *Node) run() {
	var reported string
	for n.ctx.Err() == nil {
		store, err := n.openStore()
		if err == nil {
			reported = ""
			n.hasServed = true
			n.serve(store)
			continue
		}
		if errors.As(err, new(fatal)) {
			n.stop(err)
		}
		if err.Error() != reported && n.ctx.Err() == nil {
			reported = err.Error()
			n.env.Logger.Error("Cannot open the store, and will keep trying", "err", err)
		}
		n.setUnready(fmt.Errorf("cannot open the store: %w", err))
		await.Sleep(n.ctx, reopenEvery)
	}
}

// fatal is a failure that only a change of settings can fix.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

func (n *Node) openStore() (*objectlog.Store, error) {
	err := upgrade.Check(n.ctx, n.env.Bucket, n.env.Dir)
	if errors.Is(err, upgrade.ErrNeeded) {
		return nil, fatal{err} // The node must give up the lock of a folder.
	}
	if err != nil {
		return nil, err
	}
	store, err := objectlog.Open(n.ctx, n.env.Bucket)
	if errors.Is(err, objectlog.ErrNoStore) {
		// A new, empty store in the place of a known one would pass for whole.
		known := n.binding.ID()
		if known != "" {
			return nil, fmt.Errorf("this node belongs to the store %s, and %w; wait for a restore to end, check --bucket, or remove %s to begin an empty store",
				known, err, filepath.Join(n.env.Dir, storeapi.BindingFile))
		}
		if n.env.NeedsStore {
			// The node ends, since a volume that is mounted later hides the folder that it has open.
			return nil, fatal{fmt.Errorf("%w; if this is its first start, give --new-store once; otherwise mount its volume, or restore a backup", err)}
		}
		store, err = objectlog.OpenOrCreate(n.ctx, n.env.Bucket, n.config.newSettings(n.isFolder()))
	}
	if errors.Is(err, bucket.ErrUnfit) {
		return nil, fatal{err}
	}
	if err != nil {
		return nil, err
	}
	err = n.config.checkAgainst(store.Settings())
	if err != nil {
		return nil, fatal{err}
	}
	err = n.followRestore(store)
	if err != nil {
		return nil, err
	}
	err = n.binding.Meet(store.ID())
	if err != nil {
		return nil, fatal{err}
	}
	return store, nil
}

// followRestore lets the node serve a store that an admin has restored over its own, such as the empty one that it made on a new disk.
func (n *Node) followRestore(store *objectlog.Store) error {
	own := n.binding.ID()
	if own == "" || own == store.ID() {
		return nil
	}
	replaced, err := store.HasReplaced(n.ctx, own)
	if !replaced {
		return err
	}
	if n.hasServed {
		// Its client and its evidence of use are those of the former store.
		return fatal{fmt.Errorf("the store %s was restored over this node's store %s; start the node again", store.ID(), own)}
	}
	n.binding.AllowReplacement(store.ID())
	return nil
}

// serve keeps a store's logs until the node stops or the store is restored.
func (n *Node) serve(store *objectlog.Store) {
	k := newLogManager(logManagerEnv{
		self: n.env.Self, alone: n.isFolder(), budget: n.budget, timers: n.config.Timers, open: n.openLog,
		transport: wire.HTTPTransport{Client: n.env.HTTP}, metrics: n.metrics, logger: n.env.Logger,
	}, store)
	defer context.AfterFunc(n.ctx, func() { k.end(errors.New("stopping")) })()
	n.env.Logger.Info("Opened the store", "store", store.ID(), "logs", k.layout.Logs)
	n.mu.Lock()
	k.leaving = n.leaving
	n.manager, n.unready = k, errors.New("replaying its logs")
	n.mu.Unlock()

	k.balance(n.setUnready)

	n.mu.Lock()
	n.manager, n.unready = nil, context.Cause(k.ctx)
	n.mu.Unlock()
	k.close()
}

func (n *Node) setUnready(cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unready = cause
}

func (n *Node) openLog(ctx context.Context, store *objectlog.Store, claim objectlog.Claim) (*ownedLog, error) {
	options := objectlog.Options{DeleteAfter: n.config.Timers.DeleteAfter, Logger: n.env.Logger}
	if claim.Log == objectlog.Catalog {
		catalog, err := openCatalog(ctx, store, claim, options)
		if err != nil {
			return nil, err
		}
		return &ownedLog{objects: catalog.objects, catalog: catalog, releasing: await.NewGate(1)}, nil
	}
	claim.Server = objectlog.Server{ID: n.env.Self.ID, Bytes: n.budget}
	samples, err := samplelog.Open(ctx, store, claim, samplelog.Config{
		Resources:   n.resources,
		MinShards:   n.config.minShards,
		RollUpEvery: n.config.Timers.RollUpEvery,
		CutEvery:    n.config.Timers.CutEvery,
		Options:     options,
		Logger:      n.env.Logger,
	})
	if err != nil {
		return nil, err
	}
	err = n.applyRetention(ctx, claim.Log, samples)
	if err != nil {
		n.env.Logger.Warn("Cannot set the retention", "log", claim.Log, "err", err)
	}
	err = samples.DateLimits(ctx)
	if err != nil {
		n.env.Logger.Warn("Cannot date the limits", "log", claim.Log, "err", err)
	}
	return &ownedLog{
		objects: samples.Objects(), samples: samples, releasing: await.NewGate(1),
		neededAtFirst: samples.Stats().NeededBytes, takenAt: time.Now(),
	}, nil
}

// currentManager fails with wire.NotReady while no store is open.
func (n *Node) currentManager() (*logManager, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.manager == nil {
		return nil, wire.Errorf(wire.NotReady, "%s is not ready: %v", n.env.Self.ID, n.unready)
	}
	return n.manager, nil
}

// Ready returns nil once the node has opened its store and replayed the logs that were free.
func (n *Node) Ready() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leaving {
		return errors.New("stopping")
	}
	return n.unready
}

// Wait returns when ctx ends, or with the failure that has ended the node.
func (n *Node) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

// Leave hands the node's logs over. Until Close, the node still tells callers where they have gone.
func (n *Node) Leave() {
	n.mu.Lock()
	n.leaving = true
	k := n.manager
	n.mu.Unlock()
	if k != nil {
		k.leave()
	}
}

// Close stops the node. Without Leave that is as a crash would.
func (n *Node) Close() {
	n.stop(nil)
	n.running.Wait()
}
