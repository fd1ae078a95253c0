package rawclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// confirmWidth is how many parts a refused request is cut into, and how many of those are sent at once.
	confirmWidth = 16
	// confirmedLife outlasts the pause between two attempts at a write, and the longest attempt.
	confirmedLife = 10 * time.Minute
)

// fingerprint stands for a run of samples that the store shows.
type fingerprint struct {
	series      uint64
	first, last int64
	samples     int
}

func fingerprintOf(s Series) fingerprint {
	return fingerprint{s.Labels.Hash(), s.Samples[0].T, s.Samples[len(s.Samples)-1].T, len(s.Samples)}
}

// confirm sends again the part of a refused attempt that the store shows, until each series has had a 2xx or an answer
// of its own. Such an answer came from enough of its replicas, and may only mean that what they hold is now too old
// to add, or that they have padded a histogram and no longer know its repeat. A limit is different: replicas reach it apart.
func (f *foreign) confirm(ctx context.Context, refused, shown attempt) ([]Refusal, error) {
	if len(refused.series) == 1 {
		return nil, nil
	}
	var rest attempt
	f.mu.Lock()
	for i, s := range shown.series {
		if time.Since(f.confirmed[fingerprintOf(s)]) > confirmedLife {
			rest.add(s, shown.origin[i])
		}
	}
	f.mu.Unlock()
	if len(rest.series) == 0 {
		return nil, nil
	}
	parts := []attempt{rest}
	if len(rest.series) == len(refused.series) {
		parts = rest.cut(confirmWidth)
	}
	var mu sync.Mutex
	var refusals []Refusal
	for len(parts) > 0 {
		wave := slices.Clone(parts[max(0, len(parts)-confirmWidth):]) // the smallest first, so that progress is kept
		parts = parts[:len(parts)-len(wave)]
		group, ctx := errgroup.WithContext(ctx)
		for _, p := range wave {
			group.Go(func() error {
				smaller, some, err := f.confirmOnce(ctx, p)
				mu.Lock()
				defer mu.Unlock()
				parts, refusals = append(parts, smaller...), append(refusals, some...)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return refusals, nil
}

// confirmOnce sends series that the store shows, and returns the parts that are still to be sent.
func (f *foreign) confirmOnce(ctx context.Context, a attempt) ([]attempt, []Refusal, error) {
	cause, err := f.try(ctx, a.series)
	switch {
	case err != nil && !isThrottled(err):
		return nil, nil, err
	case err != nil, cause == tooLarge, says(cause, selective), says(cause, oversized):
		refusals, err := f.settle(ctx, a)
		return nil, refusals, err
	case cause != "" && len(a.series) > 1:
		return a.cut(confirmWidth), nil, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.confirmed == nil {
		f.confirmed = map[fingerprint]time.Time{}
	}
	for _, s := range a.series {
		f.confirmed[fingerprintOf(s)] = time.Now()
	}
	return nil, nil, nil
}

// cut returns at most n parts, of whole series.
func (a *attempt) cut(n int) (parts []attempt) {
	for from, size := 0, (len(a.series)+n-1)/n; from < len(a.series); from += size {
		to := min(from+size, len(a.series))
		parts = append(parts, attempt{a.series[from:to], a.origin[from:to]})
	}
	return parts
}

// forgetConfirmed follows a write of series that has succeeded. A later one must reach the replicas anew, as after a loss.
func (f *foreign) forgetConfirmed(series []Series) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.confirmed) == 0 {
		return
	}
	written := make(map[uint64]bool, len(series))
	for _, s := range series {
		written[s.Labels.Hash()] = true
	}
	maps.DeleteFunc(f.confirmed, func(run fingerprint, at time.Time) bool { return written[run.series] || time.Since(at) > confirmedLife })
}
