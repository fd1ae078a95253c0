package raw

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/tsdb"
)

// tsdbLog is the handler of the TSDB's log, which is the only place where some failures show. A commit succeeds even if
// the out-of-order log could not be written, and a segment that has ended is synced in the background.
//
// So any error in the log counts as a failure of the disk, whatever its words. A false alarm costs one reopening.
type tsdbLog struct {
	slog.Handler
	fail func(error)
	// skipsBlock is called before the TSDB goes on without a block, and cutsLog before it drops all of a log from some record on.
	skipsBlock func()
	cutsLog    func() error
	// sweeps, unless nil, is called before the TSDB deletes from its head what has moved to blocks.
	sweeps func()
}

// harmless begins the errors that a size gauge logs when a file is deleted under it, and a start when it cannot delete a block that
// is no longer in use. Were the TSDB to reword them, the store would reopen now and then, or not start, and lose nothing.
var harmless = []string{"Failed to calculate size", "failed to delete tmp dir"}

// abort is a panic that ends the opening of a TSDB.
type abort struct{ error }

// open opens a TSDB. That takes any failure to read a log for damage, and deletes the rest of the log, with no way to say no.
// But it logs that first, so Handle can stop it there.
func (l tsdbLog) open(dir string, metrics prometheus.Registerer, options *tsdb.Options) (db *tsdb.DB, err error) {
	defer func() {
		cause := recover()
		if aborted, ok := cause.(abort); ok {
			err = aborted.error
		} else if cause != nil {
			panic(cause)
		}
	}()
	return tsdb.Open(dir, slog.New(l), metrics, options, nil)
}

// beforeRepair lets the TSDB cut a log only for what is in it, and once that has been noted.
func (l tsdbLog) beforeRepair(r slog.Record) {
	r.Attrs(func(a slog.Attr) bool {
		if err, ok := a.Value.Any().(error); ok {
			if _, unreadable := errors.AsType[syscall.Errno](err); unreadable {
				panic(abort{fmt.Errorf("reading the logs: %w", err)})
			}
		}
		return true
	})
	if err := l.cutsLog(); err != nil {
		panic(abort{err})
	}
}

func (l tsdbLog) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || l.Handler.Enabled(ctx, slog.LevelDebug)
}

func (l tsdbLog) Handle(ctx context.Context, r slog.Record) error {
	begins := func(prefix string) bool { return strings.HasPrefix(r.Message, prefix) }
	if r.Level >= slog.LevelError && !slices.ContainsFunc(harmless, begins) {
		l.fail(errors.New(r.Message))
	}
	switch {
	case begins("Failed to read meta.json"):
		l.skipsBlock()
	case strings.HasSuffix(r.Message, "read error, attempting repair"):
		l.beforeRepair(r)
	case begins("Head GC started") && l.sweeps != nil: // Should a later version reword that, a test fails.
		l.sweeps()
	}
	// The TSDB's running commentary shows only in a debug log.
	if !l.Handler.Enabled(ctx, r.Level) || r.Level < slog.LevelWarn && !l.Handler.Enabled(ctx, slog.LevelDebug) {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

func (l tsdbLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	l.Handler = l.Handler.WithAttrs(attrs)
	return l
}

func (l tsdbLog) WithGroup(name string) slog.Handler {
	l.Handler = l.Handler.WithGroup(name)
	return l
}

// metDamage reports whether the TSDB that has these metrics found a log damaged as it opened.
func metDamage(metrics prometheus.Gatherer) (bool, error) {
	const counter = "prometheus_tsdb_wal_corruptions_total"
	families, err := metrics.Gather()
	for _, family := range families {
		if family.GetName() == counter {
			return family.GetMetric()[0].GetCounter().GetValue() > 0, nil
		}
	}
	return false, errors.Join(err, errors.New("the TSDB has no metric "+counter))
}
