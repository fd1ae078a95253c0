package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// syncedAfter is how long a store such as Cortex may hold its first stamp only in a log that it has not synced.
const syncedAfter = rules.Age(3 * time.Hour / time.Millisecond)

// unstamped is what --replace-store calls the store of a catalog from before stamps.
const unstamped = "unstamped"

// bindable is a raw store that could be swapped for another. One in memory is not.
type bindable interface {
	Bind(rawclient.Identity)
	Stamp(ctx context.Context, id string, at plan.Position) error
	Stamped(ctx context.Context, id string) error
	Stamps(context.Context) ([]string, error)
	MarkReplaced(ctx context.Context, ids []string, at plan.Position) error
	Replaced(context.Context) ([]string, error)
	CatalogMarkers(context.Context) ([]rawclient.Marker, error)
	Probe(context.Context) error
	CheckTenant(ctx context.Context, at plan.Position) error
	Tell(context.Context, rawclient.Standing) error
	Syncs() bool
	Address() string
}

// storeIdentity is the rawclient.Identity of this replica's own client.
func (c *controller) storeIdentity(context.Context, bool) (id string, err error) {
	err = c.replica.peek(func(s *rules.State) { id = s.Binding().ID })
	return id, err
}

func (c *controller) serveStoreIdentity(ctx context.Context, _ wire.Empty) (id string, err error) {
	err = c.read(ctx, func(s *rules.State) error {
		id = s.Binding().ID
		return nil
	})
	return id, err
}

// probeStore refuses a store that acknowledges samples and does not show them.
func (c *controller) probeStore(ctx context.Context) error {
	store, ok := c.raw.(bindable)
	if !ok || c.replica.trouble() == nil { // once the cluster runs, each agent checks its own writes
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	err := store.Probe(ctx)
	if errors.Is(err, rawclient.ErrUnfit) {
		return wire.Errorf(wire.NotReady, "%v", err)
	}
	if id, _ := c.storeIdentity(ctx, false); id != "" {
		return nil // a store that takes no writes for now must not keep a replica from serving reads
	}
	return err
}

// bind ties a catalog to its raw store, and from then on fails if the store is another.
func (c *controller) bind(ctx context.Context) error {
	store, ok := c.raw.(bindable)
	if !ok {
		return nil
	}
	var (
		was           rules.Binding
		upgraded      bool
		used, isYoung bool
	)
	if err := cmp.Or(c.catchUp(ctx), c.replica.peek(func(s *rules.State) {
		was, upgraded, used = s.Binding(), s.Upgraded(), s.Catalog().Position != 0
		isYoung = s.Age()-was.Since < syncedAfter
	})); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	var err error
	if was.ID != "" {
		err = store.Stamped(ctx, was.ID)
	} else if used {
		// A catalog from before stamps knows its store by its own markers.
		var marked plan.Position
		if marked, err = c.newestMarker(ctx, plan.CatalogWriter, 0); err == nil && marked == 0 {
			err = rawclient.ErrOtherStore
		}
	}
	other, name := errors.Is(err, rawclient.ErrOtherStore), cmp.Or(was.ID, unstamped)
	// Elsewhere, a store with an earlier stamp may be the live original of the copy that this catalog began on.
	hasStamp := func(id string) bool { return was.Address == store.Address() && store.Stamped(ctx, id) == nil }
	switch {
	case !upgraded && (err == nil || other && c.options.ReplaceStore == name):
		return nil // It cannot be bound yet. But once it serves it marks the store, and an empty one would then pass.
	case used && was.ID == "" && (err == nil || other) && c.options.ReplaceStore == name:
		return c.rebind(ctx, store, was, name) // No ring is on record under another identity, so nothing else would show the loss.
	case err == nil && was.ID == "", other && c.options.ReplaceStore == name:
		return c.rebind(ctx, store, was)
	case err == nil && was.Inherited:
		return c.commit(ctx, c.catchUp, (*rules.Change).NoteUnstamped)
	case other && was.Address == store.Address() && !store.Syncs() && isYoung:
		// A loss of power can empty a store that is this new. Agents still hold all that it had, and send it again.
		c.log.Warn("The raw store has lost its stamp, which it may never have synced; stamping it again")
		return store.Stamp(ctx, was.ID, plan.Position(c.now()))
	case other && (was.Unstamped != 0 && c.predatesStamp(ctx, store, was.Unstamped) || slices.ContainsFunc(strings.Fields(was.Earlier), hasStamp)):
		c.log.Warn("The raw store is from before it was stamped; stamping it again")
		return store.Stamp(ctx, was.ID, plan.Position(c.now()))
	case other:
		if store.Syncs() { // A replica that is starting makes no look, and the store's own APIs must refuse too.
			_ = store.Tell(ctx, rawclient.Standing{Started: rawclient.AnotherRun})
		}
		return wire.Errorf(wire.Unavailable, "the store at --raw-url is refused: %v. Give every node the store that this cluster has written to, and check its disk. "+
			"If that is gone for good, start the controllers with --replace-store=%s to carry on with this one", rawclient.ErrOtherStore, name)
	case err != nil:
		return fmt.Errorf("the controller cannot check its catalog against the raw store: %w", err)
	}
	return nil
}

// rebind gives the catalog a new identity, and takes over the nodes of some others. It also takes over those of any catalog
// that has stamped this store before, and has been abandoned: they would lose their store when that stamp expires.
// Some of those may still go by an identity that such a catalog had replaced, so the store lists these too.
func (c *controller) rebind(ctx context.Context, store bindable, was rules.Binding, former ...string) error {
	stamps, err := store.Stamps(ctx)
	var replaced []string
	if err == nil {
		replaced, err = store.Replaced(ctx)
	}
	if err != nil {
		return fmt.Errorf("the controller cannot check its catalog against the raw store: %w", err)
	}
	// Replicas that race each stamp an identity of their own, and the first to commit wins.
	id := rand.Text()
	_ = c.replica.peek(func(s *rules.State) { // a replica without a copy cannot commit
		replaced = slices.Concat(replaced, s.Former())
		// A catalog from before stamps gets the same identity again if it is restored, with its store, from before its upgrade.
		if changes := s.RosterChanges(); was.ID == "" && len(stamps) == 0 && len(changes) > 0 && c.options.AbandonCatalog == 0 {
			sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", changes[0], store.Address()))
			id = base32.StdEncoding.EncodeToString(sum[:])[:len(id)]
		}
	})
	c.log.Info("Binding the catalog to its raw store", "identity", id, "replaces", was.ID)
	if err := store.Stamp(ctx, id, plan.Position(c.now())); err != nil {
		return err
	}
	ended := slices.DeleteFunc(slices.Concat(replaced, former, []string{was.ID}), func(id string) bool { return id == "" })
	if err := store.MarkReplaced(ctx, slices.Compact(slices.Sorted(slices.Values(ended))), plan.Position(c.now())); err != nil {
		return err
	}
	return c.commit(ctx, c.catchUp, func(ch *rules.Change) {
		ch.Bind(was, id, store.Address(), stamps, former...)
		ch.Succeed(replaced)
	})
}

// replaceFor acts on --replace-store for a catalog that is new itself, once a node of the lost cluster calls.
func (c *controller) replaceFor(ctx context.Context, cluster string) error {
	store, ok := c.raw.(bindable)
	if !ok || cluster == "" || cluster != c.options.ReplaceStore {
		return nil
	}
	if err := c.replacing.Enter(ctx); err != nil {
		return err
	}
	defer c.replacing.Leave()
	var was rules.Binding
	if err := c.read(ctx, func(s *rules.State) error {
		if !s.Succeeds(cluster) {
			was = s.Binding()
		}
		return nil
	}); err != nil || was.ID == "" || was.ID == cluster {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rawTimeout)
	defer cancel()
	return c.rebind(ctx, store, was, cluster)
}

// predatesStamp reports whether a store is this cluster's from before an upgrade: it has no stamp, but a marker of this catalog
// from before the first. A later marker proves nothing: a store is checked after it has answered, so an empty one may have been sent it.
func (c *controller) predatesStamp(ctx context.Context, store bindable, upTo plan.Position) bool {
	if stamps, err := store.Stamps(ctx); err != nil || len(stamps) > 0 {
		return false
	}
	markers, _ := store.CatalogMarkers(ctx) // the next check tries again
	var changes []plan.Position
	_ = c.replica.peek(func(s *rules.State) { changes = s.RosterChanges() })
	return slices.ContainsFunc(changes, func(p plan.Position) bool { return p <= upTo && rawclient.HasMarker(markers, p) })
}

// keepBound is the check that reports another store, and keeps the right one's stamp recent and within its retention.
func (c *controller) keepBound() func(context.Context) error {
	var stamped time.Time
	return func(ctx context.Context) error {
		store, ok := c.raw.(bindable)
		if err := c.bind(ctx); err != nil || !ok || time.Since(stamped) < rawclient.StampEvery {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		defer cancel()
		var id string
		var former []string
		err := c.replica.peek(func(s *rules.State) { id, former = s.Binding().ID, s.Former() })
		if err == nil {
			err = store.Stamp(ctx, id, plan.Position(c.now()))
		}
		if err == nil {
			_ = store.MarkReplaced(ctx, former, plan.Position(c.now())) // A store at its limit on series may refuse them for long.
			stamped = time.Now()
		}
		return err
	}
}
