package raw

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The cluster learns of lost writes from the controller's pulses: a store that lacks the last one has lost what arrived after the
// newest that it has. Damage within a log spares the later pulses. So the store withdraws those itself, and then looks as if it
// had been restored from a backup. Reads are refused, and agents send the span again.

// damageName is a file in the TSDB's directory, with the time after which writes may be lost. It is synced before
// the damage is dropped from a log, and deleted once the pulses are withdrawn.
const damageName = "damaged"

// pulseMargin makes sure that the pulse which the catalog has saved is among those withdrawn.
const pulseMargin = 30 * time.Second

// ErrDamaged ends a run that finds damage as it opens its database again. The leader and all readers have checked this run,
// and check again only when they meet another. So the caller should begin one.
var ErrDamaged = errors.New("the raw store has found damage in a log, and must start again")

var (
	pulse = rawclient.Marker{Writer: "@pulse", Changed: pane.Span{From: 1}}
	// noting guards the file.
	noting sync.Mutex
)

// noteDamage records that a segment has lost records. One that is not of the in-order log, or "", may have lost any in the head.
func (r rewriter) noteDamage(segment string) error {
	r.log.Error("A log of the raw store is damaged. It keeps all whole records, and agents will send the others again", "segment", segment)
	noting.Lock()
	defer noting.Unlock()
	since, err := r.lostSince(segment)
	if err != nil {
		return err
	}
	path := filepath.Join(r.dir, damageName)
	if earlier, noted, err := readTime(path); err != nil || noted && earlier <= since {
		return err
	}
	return writeTime(path, since)
}

// lostSince returns a time, by the controller's clock, before which nothing arrived that a segment's damage took. It may be never.
func (r rewriter) lostSince(segment string) (int64, error) {
	first, last, found, err := r.pulsesBeforeDamage(segment)
	if err != nil {
		return never, err
	}
	if found && last != never {
		return last - pulseMargin.Milliseconds(), nil
	}
	// Late samples move to blocks whenever the head's do.
	start, err := headStart(r.dir)
	if start == never {
		start = first
	}
	if err != nil || start == never || start > time.Now().UnixMilli() {
		return never, err
	}
	return start - remotewrite.DefaultFuture.Milliseconds(), nil
}

// pulsesBeforeDamage reads the in-order log up to the damage in a segment, and reports whether that is one of its own.
func (r rewriter) pulsesBeforeDamage(damagedSegment string) (first, last int64, found bool, err error) {
	segments, err := headlog.InOrder(r.wal())
	first, last = never, never
	decoder, wanted, refs := record.NewDecoder(nil, r.log), pulse.Series().Labels, map[chunks.HeadSeriesRef]bool{}
	var series []record.RefSeries
	var samples []record.RefSample
	for i := 0; i < len(segments) && err == nil && !found; i++ {
		found = segments[i] == damagedSegment
		_, err = headlog.Read(segments[i], func(rec []byte, afterDamage bool) error {
			// A record that cannot be decoded has no pulse.
			switch kind := decoder.Type(rec); {
			case found && afterDamage:
			case kind == record.Series:
				series, _ = decoder.Series(rec, series[:0])
				for _, s := range series {
					if labels.Equal(s.Labels, wanted) {
						refs[s.Ref] = true
					}
				}
			case kind == record.Samples:
				samples, _ = decoder.Samples(rec, samples[:0])
				for _, s := range samples {
					if refs[s.Ref] {
						if last = s.T; first == never {
							first = s.T
						}
					}
				}
			}
			return nil
		})
	}
	return first, last, found, err
}

// checkUndamaged fails with ErrDamaged if damage has been noted.
func checkUndamaged(dir string) error {
	_, noted, err := readTime(filepath.Join(dir, damageName))
	if noted {
		return ErrDamaged
	}
	return err
}

// withdrawPulses acts on the damage that has been noted, if any. Nobody else may be using the database yet.
func (db *database) withdrawPulses(ctx context.Context) error {
	path := filepath.Join(db.Dir(), damageName)
	since, noted, err := readTime(path)
	if !noted {
		return err
	}
	newest := time.Now().UnixMilli()
	if head := db.Head().MaxTime(); head > 0 {
		newest = min(newest, head)
	}
	verdict, err := rawclient.ReadVerdict(ctx, db.DB, plan.Position(newest))
	if err != nil {
		return err
	}
	// Without a verdict, readers would take the store for one that no leader watches. With one, such a store would wait for ever.
	if since == never && verdict.Given {
		since = newest - (oldest - time.Hour).Milliseconds()
	}
	if since != never {
		// The loss starts at the newest pulse that is left. If this one is refused as too old, it only starts earlier.
		last := pulse
		if last.Position = plan.Position(since); verdict.Given {
			last = rawclient.Verdict{Position: last.Position}.Marker()
		}
		if err := (&write{db: db, series: []rawclient.Series{last.Series()}, horizon: since}).apply(ctx); err != nil {
			return err
		}
	}
	// A deletion reaches only the head's samples that are in order, and blocks.
	if err := db.moveLate(ctx); err != nil {
		return err
	}
	if err := errors.Join(db.Delete(ctx, max(since, 0)+1, rawclient.EndOfTime, exactly(pulse.Series().Labels)...), db.logs.sync()); err != nil {
		return err
	}
	return errors.Join(os.Remove(path), durable.Sync(db.Dir()))
}
