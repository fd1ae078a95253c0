package objectlog

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	sweepInterval = time.Minute
	// pinLifetime is how long a pin holds, from when an owner first sees it. So no two clocks are compared.
	pinLifetime = 15 * time.Minute
)

// sweeper is what one sweep leaves for the next. Its gate guards the rest.
type sweeper struct {
	gate    await.Gate
	garbage firstSeen // Objects of Data that nothing needs.
	pins    firstSeen
}

// firstSeen holds when each of some keys was first seen.
type firstSeen map[string]time.Time

// update forgets all but the given keys, and returns those of them that were first seen at least age ago.
func (s *firstSeen) update(keys []string, age time.Duration) (old []string) {
	now := time.Now()
	updated := make(firstSeen, len(keys))
	for _, key := range keys {
		first, seen := (*s)[key]
		if !seen {
			first = now
		}
		updated[key] = first
		if now.Sub(first) >= age {
			old = append(old, key)
		}
	}
	*s = updated
	return old
}

// Stagger returns how much sooner than after a whole period the log should first do a regular task. A store's logs are
// mostly opened together, and would otherwise send the bucket their requests in one burst each period.
func (l *Log) Stagger(period time.Duration) time.Duration {
	return period * time.Duration(max(l.number, 0)) / time.Duration(l.store.descriptor.Settings.Logs)
}

func (l *Log) sweepLoop() {
	interval := min(sweepInterval, max(l.options.DeleteAfter, time.Second))
	firstDue := time.Now().Add(interval - l.Stagger(interval))
	for {
		err := l.Sweep(l.ctx)
		if err != nil && l.Err() == nil {
			l.options.Logger.Warn("Could not delete old objects. Trying again later.", "err", err)
		}
		pause := time.Until(firstDue)
		if pause <= 0 {
			pause = interval
		}
		if !await.SleepUnless(l.ctx, pause, l.sweepWanted) {
			return
		}
	}
}

// Sweep deletes the objects that the log no longer needs. The Log calls it after each checkpoint, and every minute.
func (l *Log) Sweep(ctx context.Context) error {
	err := l.sweeper.gate.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.sweeper.gate.Leave()
	err = l.Err()
	if err != nil {
		return err
	}

	l.mu.Lock()
	abandoned := l.abandoned
	l.abandoned = nil
	l.mu.Unlock()

	// The listing comes first. Whatever it shows was begun before the needs are taken, so they account for it.
	var listed []string
	for _, dir := range []string{manifestDir, segmentDir, historyDir, dataDir, beatDir} {
		keys, err := list(ctx, l.objects, dir)
		if err != nil {
			return err
		}
		listed = append(listed, keys...)
	}
	needs, err := l.stableLiveSet(ctx)
	if err != nil {
		return err
	}
	var own, data []string
	for _, key := range listed {
		dir, n, ok := parseKey(key)
		switch {
		case !ok || n.Epoch > l.epoch: // Not this owner's to judge.
		case n.Epoch == l.epoch && dir != segmentDir && n.Number > needs.counter:
			l.stop(errCloned)
			return l.Err()
		case needs.has(dir, n):
		case dir == dataDir && !slices.Contains(abandoned, n.String()+"/"):
			data = append(data, key)
		default:
			own = append(own, key)
		}
	}
	// Only the Machine's objects can be under a running read, and only if a checkpoint once named them.
	due := append(own, l.sweeper.garbage.update(data, l.options.DeleteAfter)...)

	// Pins come last. A backup whose pin this listing misses reads the manifest above, or a later one.
	pins, err := list(ctx, l.objects, pinPrefix)
	if err != nil {
		return err
	}
	expired := l.sweeper.pins.update(pins, pinLifetime)
	if len(expired) < len(pins) {
		due = nil
	}
	return l.deleteKeys(ctx, append(due, expired...))
}

// deleteKeys deletes nothing once the bucket has gone back, since the keys may then be all that is left of the log.
func (l *Log) deleteKeys(ctx context.Context, keys []string) error {
	for some := range slices.Chunk(keys, 256) {
		err := l.checkManifestKept(ctx)
		if err != nil {
			return l.stopIfGoneBack(err)
		}
		err = retry(ctx, func(ctx context.Context) error { return l.objects.Delete(ctx, some...) })
		if err != nil {
			return err
		}
	}
	return nil
}

// liveSet is what a log must keep, at one moment. Nothing that existed then and is not among it is ever needed again.
type liveSet struct {
	manifest *manifest
	open     map[string]bool
	counter  uint64
}

// stableLiveSet returns the log's needs at a moment when no successor can load an earlier manifest, or one that failed.
func (l *Log) stableLiveSet(ctx context.Context) (liveSet, error) {
	err := l.manifestGate.Enter(ctx)
	if err != nil {
		return liveSet{}, err
	}
	defer l.manifestGate.Leave()
	if l.manifestInDoubt || l.hasUnsavedGap() {
		err := l.commitManifest(ctx, l.draftManifest())
		if err != nil {
			return liveSet{}, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	current := liveSet{manifest: l.manifest, open: map[string]bool{}, counter: l.counter}
	for folder := range l.uploads {
		current.open[folder] = true
	}
	return current, nil
}

// hasUnsavedGap reports whether a gap was written, changed or cleared since the last manifest.
func (l *Log) hasUnsavedGap() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.EqualFunc(l.gaps, l.manifest.Gaps, func(a, b storedGap) bool {
		return a.ID == b.ID && a.ClearedAt == b.ClearedAt && a.Mended == b.Mended && a.SharedUntil == b.SharedUntil &&
			a.Roster.equal(b.Roster) && a.Displaced.equal(b.Displaced)
	})
}

func (needs liveSet) has(dir string, n name) bool {
	m := needs.manifest
	switch dir {
	case manifestDir:
		return n == m.Name
	case segmentDir:
		return m.hasSegment(n) || m.keepsForGap(n)
	case historyDir:
		return slices.ContainsFunc(m.Pages, func(p page) bool { return p.Name == n })
	case dataDir:
		return m.hasFolder(n) || needs.open[n.String()+"/"]
	default:
		return n.Epoch == m.Name.Epoch
	}
}

// keepsForGap reports whether one of the manifest's gaps keeps a segment.
func (m *manifest) keepsForGap(n name) bool {
	return slices.ContainsFunc(m.Gaps, func(g storedGap) bool { return g.keeps(n) })
}
