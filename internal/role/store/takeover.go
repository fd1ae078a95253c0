package store

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// watchEvery is how often a watcher writes to the bucket and reads the owner's beat.
	watchEvery = 500 * time.Millisecond
	// mostPerRound is the most that one round of watching adds to an owner's silence. So a stall of the bucket or of the
	// watcher proves little, and on a slow bucket the owner has as long as the watcher takes over seven writes.
	mostPerRound = 1500 * time.Millisecond
	// An owner has pingTimeout to answer a watcher, and the time for pingRequests to the bucket.
	pingTimeout  = 3 * time.Second
	pingRequests = 4
	// referAfter is how long an owner must be silent before a node with no room for its log sends callers on.
	referAfter = 3 * time.Second
	// watchFor is how long after the last request for a log a watch goes on that cannot end in a takeover.
	watchFor = time.Minute
	// cloneBeatsLast is how long one call keeps an owner in its place against a clone. An idle agent calls each minute.
	cloneBeatsLast = 90 * time.Second
)

// watch times the silence of a log's owner, and takes the log if that lasts. It ends at the first sign of life.
//
// An owner writes only while it is being called, so the watcher calls it too. Silence then means that it is dead, or
// cut off from the bucket, or that neither this node nor anyone else hears from it.
func (k *logManager) watch(log int, first objectlog.Status) {
	ctx, cancel := context.WithCancel(k.ctx)
	defer cancel()
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.slots[log].watched = false
		k.slots[log].silentFor = 0
	}()
	var portRefuses atomic.Bool
	k.workers.Go(func() {
		for await.Sleep(ctx, time.Second) {
			portRefuses.Store(errors.Is(k.pingOwner(ctx, ownerOf(first), log), syscall.ECONNREFUSED))
		}
	})

	var silentFor time.Duration
	for began := time.Now(); await.Sleep(ctx, watchEvery); began = time.Now() {
		status, err := k.probeAndReadStatus(ctx, log)
		if err != nil && !k.isWanted(log) {
			return
		}
		if err != nil {
			silentFor = 0
			continue
		}
		if status.Epoch != first.Epoch || status.Beat != first.Beat {
			return
		}
		silentFor += min(time.Since(began), mostPerRound)
		over := k.noteSilence(log, status, silentFor, k.timers.takeoverWait(status, portRefuses.Load()))
		if over {
			return
		}
	}
}

// probeAndReadStatus reads a log's status, and fails unless a write of this node's own works meanwhile.
func (k *logManager) probeAndReadStatus(ctx context.Context, log int) (status objectlog.Status, _ error) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.Go(func() error { return k.store.Probe(ctx, k.self.ID) })
	requests.Go(func() (err error) {
		status, err = k.readStatus(ctx, log)
		return err
	})
	err := requests.Wait()
	return status, err
}

// pingOwner calls a node for a log. A successor then takes the log. An owner that answers is called again, and beats.
func (k *logManager) pingOwner(ctx context.Context, holder objectlog.Owner, log int) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout+k.store.TimeFor(pingRequests))
	defer cancel()
	request := storeapi.Envelope[storeapi.ConfirmRequest]{Store: k.layout.Store, Log: log, Unheard: true}
	_, err := storeapi.Confirm.Call(ctx, k.transport, storeapi.PeerOf(holder), request)
	if err != nil {
		return err
	}
	request.Unheard = false
	_, err = storeapi.Confirm.Call(ctx, k.transport, storeapi.PeerOf(holder), request)
	return err
}

// holdAgainstClone makes up for a clone's calls to this node, which reach the clone itself. Without them any short
// lull would pass for silence, and the two would depose each other for ever. A clone that nobody calls still loses the log.
func (k *logManager) holdAgainstClone(owned *ownedLog) {
	k.logger.Error("Another raw node has this one's id and address. Stop one of them", "log", owned.objects.Number())
	owned.objects.ExtendBeats(cloneBeatsLast)
	owned.objects.Beat()
}

// noteSilence takes a log whose owner has been silent for the whole wait, and reports whether the watch is over.
func (k *logManager) noteSilence(log int, status objectlog.Status, silentFor, wait time.Duration) (over bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.slots[log]
	s.silentFor = silentFor
	if silentFor < wait {
		return false
	}
	err := k.takeIfAble(log, status)
	if err != nil {
		k.metrics.declined.Inc()
	}
	return err == nil || time.Since(s.asked) >= watchFor
}

func (k *logManager) isWanted(log int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.slots[log].asked) < watchFor
}

// usage is what a node's logs of samples take.
type usage struct {
	serving, replaying int
	// bytes is the memory that those which serve need.
	bytes int64
}

// measure must be called with k.mu held.
func (k *logManager) measure() (u usage) {
	for log, s := range k.slots {
		if log == objectlog.Catalog || s.ownership == nil {
			continue
		}
		if s.ownership.replaying() {
			u.replaying++
		} else if owned := s.ownership.serving(); owned != nil {
			u.serving++
			u.bytes += owned.neededBytes()
		}
	}
	return u
}

// expected returns the memory that the logs will take once they are replayed, together with some more.
// Sources are dealt to logs by hash, so one that is not replayed yet counts as the mean of those that are.
func (u usage) expected(more int) int64 {
	return u.bytes + u.bytes/int64(max(u.serving, 1))*int64(u.replaying+more)
}

// hasRoomFor must be called with k.mu held. A node with no log takes one, and so learns how large they are.
func (k *logManager) hasRoomFor(log int, status objectlog.Status) bool {
	// A successor's room was checked against the log's real size.
	if log == objectlog.Catalog || k.alone || status.Successor == k.self {
		return true
	}
	u := k.measure()
	if u.serving == 0 {
		return u.replaying == 0
	}
	if u.expected(1) <= k.budget {
		return true
	}
	// A log's need has slack in it, which writes may have used up before a restart. So a node takes its own logs back,
	// one at a time, for as long as those that it has could have been admitted.
	own := status.Owner == k.self || status.Former == k.self
	return own && u.replaying == 0 && u.bytes <= k.budget/4*5
}
