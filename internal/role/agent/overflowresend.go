package agent

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// resendOverflow appends again all that the overflow owes to a log, newest first. It reports whether that was anything.
func (a *Agent) resendOverflow(ctx context.Context, log int) (bool, error) {
	a.mu.Lock()
	held := a.holdings.Overflow.Logs[log]
	if held == nil || len(held.Owed) == 0 {
		a.mu.Unlock()
		return false, nil
	}
	owed, parts := held.Owed, slices.Clone(a.holdings.Overflow.Parts)
	a.mu.Unlock()

	r := &resend{Agent: a, log: log, ofOverflow: held, failures: map[plan.Source]error{}}
	isShort := false
	for _, part := range slices.Backward(parts) {
		if len(part.Times.Intersect(owed)) == 0 {
			continue
		}
		records, err := r.sendPart(ctx, part, owed)
		if err != nil {
			return false, err
		}
		isShort = isShort || records < part.Records
	}
	if len(r.failures) > 0 {
		return false, r.failures[slices.Min(slices.Collect(maps.Keys(r.failures)))]
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	held.Owed = held.Owed.Subtract(owed)
	if isShort {
		a.holdings.Overflow.Short[log] = true
	}
	return true, nil
}

// sendPart sends a part's samples of the log at some times. It returns how many records it could read.
func (r *resend) sendPart(ctx context.Context, part overflowPart, owed pane.Spans) (records int, err error) {
	sends := r.newPipeline(ctx)
	out := seriesBatcher{take: func(batch []series.Series) error { return sends.start(joinRepeated(batch)) }}
	for number := part.First; number < part.End && err == nil; number++ {
		err = r.overflow.visitFile(number, func(all []series.Series, _ []header.Receipt) error {
			records++
			return r.addOwed(&out, all, owed)
		})
	}
	if err == nil {
		err = out.flush()
	}
	return records, cmp.Or(sends.wait(), err)
}

func (r *resend) addOwed(out *seriesBatcher, all []series.Series, owed pane.Spans) error {
	for _, s := range all {
		s.Samples = slices.DeleteFunc(s.Samples, func(sample series.Sample) bool { return !owed.Has(sample.T) })
		if isEmpty(s) || r.layout.LogOf(r.layout.SourceLabels.Of(s.Labels)) != r.log {
			continue
		}
		err := out.addWhole(s)
		if err != nil {
			return err
		}
	}
	return nil
}

// joinRepeated returns each of some series once, with its samples in time order.
func joinRepeated(all []series.Series) (joined []series.Series) {
	places := map[string]int{}
	for _, s := range all {
		name := string(s.Labels.Bytes(nil))
		at, found := places[name]
		if !found {
			at = len(joined)
			places[name] = at
			joined = append(joined, series.Series{Labels: s.Labels})
		}
		joined[at].Samples = append(joined[at].Samples, s.Samples...)
	}
	for i := range joined {
		slices.SortStableFunc(joined[i].Samples, func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
		joined[i].Samples = slices.CompactFunc(joined[i].Samples, func(a, b series.Sample) bool { return a.T == b.T })
	}
	return joined
}
