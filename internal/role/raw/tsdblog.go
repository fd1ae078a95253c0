package raw

import (
	"context"
	"errors"
	"log/slog"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// tsdbLog is the handler of the TSDB's log, which is the only place where some failures show. A commit succeeds even if
// the out-of-order log could not be written, and a segment that has ended is synced in the background.
//
// So any error in the log counts as a failure of the disk, whatever its words. A false alarm costs one reopening.
type tsdbLog struct {
	slog.Handler
	fail func(error)
}

// harmless begins the error that a size gauge logs when a file is deleted under it. Were the TSDB to reword it,
// the store would reopen now and then, and lose nothing.
const harmless = "Failed to calculate size"

// Enabled hides the TSDB's running commentary, except from a debug log.
func (l tsdbLog) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn || l.Handler.Enabled(ctx, slog.LevelDebug)
}

func (l tsdbLog) Handle(ctx context.Context, r slog.Record) error {
	if r.Level >= slog.LevelError && !strings.HasPrefix(r.Message, harmless) {
		l.fail(errors.New(r.Message))
	}
	if !l.Handler.Enabled(ctx, r.Level) {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

func (l tsdbLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return tsdbLog{l.Handler.WithAttrs(attrs), l.fail}
}

func (l tsdbLog) WithGroup(name string) slog.Handler {
	return tsdbLog{l.Handler.WithGroup(name), l.fail}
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
