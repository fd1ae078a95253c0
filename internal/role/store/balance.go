package store

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// The pause between two passes of balance doubles from the first to the longest, for as long as no log moves.
	minBalancePause, maxBalancePause = 500 * time.Millisecond, 30 * time.Second
	// statusReadsAtOnce is how many logs readStatuses reads at once.
	statusReadsAtOnce = 32
	// The handing over of a log has releaseTimeout, and the time for releaseRequests to the bucket.
	// After that its successor must wait for silence.
	releaseTimeout  = 8 * time.Second
	releaseRequests = 12
	// askLoadTimeout is how long a node waits to learn whether another can take its logs. That one writes to the bucket
	// first, so it also has the time for askLoadRequests.
	askLoadTimeout  = time.Second
	askLoadRequests = 2
	// maxNeighbours is how many other nodes a node names to its callers.
	maxNeighbours = 2
)

// readStatuses reads the status of every log. Raw nodes know each other only from this: they have no list of members.
func (k *logManager) readStatuses(ctx context.Context) (map[int]objectlog.Status, error) {
	var mu sync.Mutex
	statuses := map[int]objectlog.Status{}
	var reads errgroup.Group
	reads.SetLimit(statusReadsAtOnce)
	for _, log := range k.layout.AllLogs() {
		reads.Go(func() error {
			status, err := k.readStatus(ctx, log)
			mu.Lock()
			defer mu.Unlock()
			statuses[log] = status
			return err
		})
	}
	return statuses, reads.Wait()
}

// balance takes the logs that are free, and asks other nodes for this one's share, until the manager ends.
// It calls settled after each attempt at the free ones.
func (k *logManager) balance(attempted func(error)) {
	var last map[int]objectlog.Status
	for pause := minBalancePause; k.ctx.Err() == nil; pause = min(2*pause, maxBalancePause) {
		statuses, err := k.readStatuses(k.ctx)
		// A log whose status cannot be read must not keep the others shut.
		maps.DeleteFunc(statuses, func(_ int, status objectlog.Status) bool { return err != nil && status == objectlog.Status{} })
		k.noteNeighbours(statuses)
		took, takeErr := k.takeFree(statuses)
		attempted(cmp.Or(err, takeErr))
		if err != nil || !maps.EqualFunc(statuses, last, sameEpoch) {
			pause = minBalancePause
		}
		last = statuses
		if took || err == nil && k.askForShare(statuses) {
			continue
		}
		await.Sleep(k.ctx, pause/2+rand.N(pause))
	}
}

// noteNeighbours picks the owners whose addresses follow this node's, so that no node is everyone's neighbour.
func (k *logManager) noteNeighbours(statuses map[int]objectlog.Status) {
	var addresses []string
	for owner := range k.otherOwners(statuses) {
		addresses = append(addresses, owner.Address)
	}
	slices.Sort(addresses)
	next, _ := slices.BinarySearch(addresses, k.self.Address)
	addresses = slices.Concat(addresses[next:], addresses[:next])
	k.mu.Lock()
	defer k.mu.Unlock()
	k.neighbours = addresses[:min(len(addresses), maxNeighbours)]
}

func sameEpoch(a, b objectlog.Status) bool { return a.Epoch == b.Epoch }

// takeFree takes the free logs that there is room for, and waits for their replay. The error is that of a log which will not open.
func (k *logManager) takeFree(statuses map[int]objectlog.Status) (took bool, failure error) {
	untried := maps.Clone(statuses)
	for {
		tenures := k.beginFree(untried)
		if len(tenures) == 0 {
			break
		}
		for log, t := range tenures {
			delete(untried, log)
			_, err := t.await(k.ctx)
			took = took || err == nil
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for log, status := range statuses {
		s := k.slots[log]
		if s.ownership == nil && k.isFree(s, status) {
			failure = cmp.Or(failure, s.failure)
		}
	}
	return took, failure
}

// beginFree returns the ownerships of free logs that are being replayed. The map's random order keeps nodes that start together apart.
func (k *logManager) beginFree(statuses map[int]objectlog.Status) map[int]*ownership {
	k.mu.Lock()
	defer k.mu.Unlock()
	tenures := map[int]*ownership{}
	for log, status := range statuses {
		s := k.slots[log]
		before := s.ownership
		if !k.isFree(s, status) || k.takeIfAble(log, status) != nil {
			continue
		}
		if before == nil || before.replaying() {
			tenures[log] = s.ownership
		}
	}
	return tenures
}

// otherOwners counts the logs of samples of each other node that holds any log.
func (k *logManager) otherOwners(statuses map[int]objectlog.Status) map[objectlog.Owner]int {
	counts := map[objectlog.Owner]int{}
	for log, status := range statuses {
		holder := ownerOf(status)
		count := counts[holder]
		if log != objectlog.Catalog {
			count++
		}
		counts[holder] = count
	}
	delete(counts, k.self)
	delete(counts, objectlog.Owner{})
	return counts
}

// askForShare takes one log from the node that has most, if that has at least two more than this one.
func (k *logManager) askForShare(statuses map[int]objectlog.Status) (took bool) {
	own, err := k.load()
	if err != nil || k.alone {
		return false
	}
	counts := k.otherOwners(statuses)
	mostFirst := slices.SortedFunc(maps.Keys(counts), func(a, b objectlog.Owner) int { return counts[b] - counts[a] })
	for _, holder := range mostFirst {
		if counts[holder] < own.Logs+2 {
			break
		}
		released, err := k.askForLog(holder, own)
		if err == nil && released {
			return true // The next pass finds it released to this node.
		}
	}
	return false
}

// askForLog first sees that this node can write. Otherwise the log would have no owner until a takeover.
func (k *logManager) askForLog(holder objectlog.Owner, own storeapi.Load) (released bool, _ error) {
	ctx, cancel := k.releaseContext()
	defer cancel()
	err := k.store.Probe(ctx, k.self.ID)
	if err != nil {
		return false, err
	}
	return storeapi.Share.Call(ctx, k.transport, storeapi.PeerOf(holder), storeapi.Envelope[storeapi.Load]{Store: k.layout.Store, Request: own})
}

// load describes this node to one that might give it logs.
func (k *logManager) load() (storeapi.Load, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.leaving {
		return storeapi.Load{}, wire.Errorf(wire.NotReady, "%s is stopping", k.self.ID)
	}
	u := k.measure()
	return storeapi.Load{Node: k.self, Logs: u.serving + u.replaying, FreeBytes: k.budget - u.expected(0)}, nil
}

// handOverSmallest releases this node's smallest log to another, if that has at least two fewer, room for it, and can be called.
func (k *logManager) handOverSmallest(taker storeapi.Load) (released bool, _ error) {
	k.sharing.MustEnter()
	defer k.sharing.Leave()
	logs := k.serving()
	delete(logs, objectlog.Catalog)
	if k.alone || len(logs)-2 < max(taker.Logs, 0) {
		return false, nil
	}
	smallest := slices.MinFunc(slices.Collect(maps.Values(logs)), func(a, b *ownedLog) int {
		return cmp.Compare(a.neededBytes(), b.neededBytes())
	})
	if smallest.neededBytes() > taker.FreeBytes {
		return false, nil
	}
	// The caller's context is not used: a release that ended halfway would leave the log to wait for a takeover.
	ctx, cancel := k.releaseContext()
	defer cancel()
	// A node that can call out and cannot be called would hold the log until a takeover, and then ask again.
	_, err := k.askLoad(ctx, taker.Node)
	if err != nil {
		return false, wire.Errorf(wire.NotReady, "%s cannot call %s: %v", k.self.ID, taker.Node.ID, err)
	}
	return true, k.release(ctx, smallest, taker.Node)
}

func (k *logManager) releaseContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(k.ctx, releaseTimeout+k.store.TimeFor(releaseRequests))
}

// askLoad asks another node whether it can take logs.
func (k *logManager) askLoad(ctx context.Context, node objectlog.Owner) (storeapi.Load, error) {
	ctx, cancel := context.WithTimeout(ctx, askLoadTimeout+k.store.TimeFor(askLoadRequests))
	defer cancel()
	return storeapi.Weigh.Call(ctx, k.transport, storeapi.PeerOf(node), storeapi.Envelope[wire.Empty]{Store: k.layout.Store})
}

func (k *logManager) release(ctx context.Context, owned *ownedLog, successor objectlog.Owner) error {
	owned.releasing.MustEnter()
	defer owned.releasing.Leave()
	log := owned.objects.Number()
	err := owned.objects.Release(ctx, successor)
	if err != nil {
		k.logger.Warn("Could not hand a log over", "log", log, "err", err)
		return err
	}
	k.logger.Info("Handed a log over", "log", log, "to", successor.ID)
	return nil
}

// leave hands every log over, each to the node that has fewest. The manager takes none after that, but still says who owns them.
func (k *logManager) leave() {
	k.mu.Lock()
	k.leaving = true
	var tenures []*ownership
	for _, s := range k.slots {
		if s.ownership != nil {
			tenures = append(tenures, s.ownership)
		}
	}
	k.mu.Unlock()
	if len(tenures) == 0 {
		return
	}

	successors := k.findSuccessors()
	ctx, cancel := k.releaseContext()
	defer cancel()
	var handovers sync.WaitGroup
	for _, t := range tenures {
		handovers.Go(func() {
			owned, err := t.await(ctx)
			if err != nil {
				return
			}
			successor := successors.choose(owned)
			if k.release(ctx, owned, successor) == nil && successor != (objectlog.Owner{}) {
				_ = k.pingOwner(ctx, successor, owned.objects.Number()) // A successor that does not hear of it is asked by the next caller.
			}
		})
	}
	handovers.Wait()
}

// successors are the nodes that can take the logs of one that stops.
type successors struct {
	mu    sync.Mutex
	loads []*storeapi.Load
}

func (k *logManager) findSuccessors() *successors {
	ctx, cancel := k.releaseContext()
	defer cancel()
	h := new(successors)
	if k.alone {
		return h
	}
	statuses, _ := k.readStatuses(ctx) // A log that finds no successor is free for whichever node is asked first.
	var calls sync.WaitGroup
	for holder := range k.otherOwners(statuses) {
		calls.Go(func() {
			load, err := k.askLoad(ctx, holder)
			if err == nil {
				h.mu.Lock()
				defer h.mu.Unlock()
				h.loads = append(h.loads, &load)
			}
		})
	}
	calls.Wait()
	return h
}

// choose returns the successor of a log, or zero if none has room.
func (h *successors) choose(owned *ownedLog) objectlog.Owner {
	bytes := owned.neededBytes()
	h.mu.Lock()
	defer h.mu.Unlock()
	slices.SortFunc(h.loads, func(a, b *storeapi.Load) int { return a.Logs - b.Logs })
	for _, load := range h.loads {
		if load.FreeBytes < bytes {
			continue
		}
		load.FreeBytes -= bytes
		if owned.samples != nil {
			load.Logs++
		}
		return load.Node
	}
	return objectlog.Owner{}
}
