package agent

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// roomShare is the part of the memory ceiling that the holdings may take, and that the active series may too.
const roomShare = 4

var errNoRoom = errors.New("the agent's sources or its active series take a quarter of its memory ceiling; " +
	"keep ids out of labels, send to more agents, or raise --max-memory")

func (a *Agent) room() int64 { return a.opts.Account.Usage().Ceiling / roomShare }

// addWritten adds to the copy the series of a write whose sources have receipts, with the beats and grades that the logs gave them.
// Those that find no room in memory go to the overflow. confirms is called for each receipt, under mu.
// The caller holds changing.
func (a *Agent) addWritten(kept []series.Series, receipts []header.Receipt, confirms func(header.Receipt) bool) error {
	partial := map[plan.Source]bool{}
	err := a.addPiece(kept, receipts, confirms, partial)
	if err == nil {
		a.applyReceipts(receipts, partial)
	}
	return err
}

// addPiece is addWritten but for applyReceipts. It adds to partial the sources of which it leaves samples out.
func (a *Agent) addPiece(kept []series.Series, receipts []header.Receipt, confirms func(header.Receipt) bool, partial map[plan.Source]bool) error {
	kept = append(slices.Clip(kept), replica.Beats(kept)...)
	for _, receipt := range receipts {
		for _, grades := range receipt.Grades {
			kept = append(kept, grades.Series())
		}
	}
	if slices.ContainsFunc(kept, isEmpty) {
		kept = slices.DeleteFunc(slices.Clone(kept), isEmpty)
	}
	stats := collectStats(a.layout.SourceLabels, kept, func(int, plan.Source) {})

	held := make(map[plan.Source]*holding, len(receipts))
	a.mu.Lock()
	for _, receipt := range receipts {
		confirmed := confirms(receipt)
		a.holdings.noteRecord(receipt.Position.Time)
		h := a.holdings.getOrCreate(receipt.Source)
		held[receipt.Source] = h
		if h == nil {
			a.warnOfNoRoom(stats[receipt.Source].samples)
			partial[receipt.Source] = true
			continue
		}
		spans := stats[receipt.Source].spans()
		h.written[0] += stats[receipt.Source].samples
		a.holdings.addEntry(h, receipt.Position, spans, confirmed)
		a.holdings.Retention.observeSampleTime(spans.Hull().To)
	}
	a.mu.Unlock()

	ofHeld, ofOthers := a.splitByHeld(kept, stats, held)
	leftOut, err := a.addSamples(ofHeld)
	if err != nil {
		return err
	}
	a.addToOverflow(slices.Concat(ofOthers, leftOut), receipts, confirms)
	_, lacking := statsBySource(a.layout.SourceLabels, leftOut)
	for source := range lacking {
		partial[source] = true
	}
	return nil
}

// applyReceipts takes in the records of a write, once the copy has all their samples. It passes over the partial sources.
func (a *Agent) applyReceipts(receipts []header.Receipt, partial map[plan.Source]bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, receipt := range receipts {
		h := a.holdings.Sources[receipt.Source]
		if h != nil && !partial[receipt.Source] {
			h.applyReceipt(receipt)
			if h.lacksItsStart() {
				a.backfiller.Send()
			}
		}
		if a.holdings.isRecallDue(receipt.Position.Log) {
			a.recaller.Send()
		}
	}
}

// splitByHeld returns the series whose sources are held, and the others that have receipts. held has nil for those sources.
func (a *Agent) splitByHeld(all []series.Series, stats map[plan.Source]sampleStats, held map[plan.Source]*holding) (ofHeld, ofOthers []series.Series) {
	holdsAll := true
	for source := range stats {
		holdsAll = holdsAll && held[source] != nil
	}
	if holdsAll {
		return all, nil
	}
	for _, s := range all {
		h, hasReceipt := held[a.layout.SourceLabels.Of(s.Labels)]
		if h != nil {
			ofHeld = append(ofHeld, s)
		} else if hasReceipt {
			ofOthers = append(ofOthers, s)
		}
	}
	return ofHeld, ofOthers
}

// addSamples adds to the sample store, and returns the series that it has no memory for. The caller holds changing.
func (a *Agent) addSamples(batch []series.Series) (leftOut []series.Series, _ error) {
	owned := false
	for i := range batch {
		read, changed := normalizeSamples(batch[i].Samples)
		if !changed {
			continue
		}
		if !owned {
			batch, owned = slices.Clone(batch), true
		}
		batch[i].Samples = read
	}
	err := a.local.use(func(store disk.Samples) error {
		room := a.room()
		if room == 0 {
			return store.Add(batch)
		}
		crowded := store.Crowded(batch, room)
		if len(crowded) == 0 {
			return store.Add(batch)
		}
		fitting := slices.Clone(batch)
		for _, i := range crowded {
			leftOut = append(leftOut, batch[i])
			fitting[i].Samples = nil
		}
		a.warnOfNoRoom(countSamples(leftOut))
		return store.Add(fitting)
	})
	return leftOut, err
}

func (a *Agent) warnOfNoRoom(samples int) {
	a.metrics.uncopied.Add(float64(samples))
	a.noRoomWarnings.Do(func() {
		a.opts.Log.Warn("some samples are kept only for resending, and stand-ins summarise them", "err", errNoRoom)
	})
}

// normalizeSamples returns samples as a read of the raw store shows them. If that differs from those given, they are a copy.
//
// A histogram has no empty buckets there, and of its reset hint only whether it is a gauge.
func normalizeSamples(samples []series.Sample) (_ []series.Sample, owned bool) {
	for i, s := range samples {
		if s.H == nil {
			continue
		}
		hinted := s.H.CounterResetHint == histogram.CounterReset || s.H.CounterResetHint == histogram.NotCounterReset
		if !hinted && native.IsNormal(s.H) {
			continue
		}
		if !owned {
			samples, owned = slices.Clone(samples), true
		}
		h := s.H.Copy()
		if hinted {
			h.CounterResetHint = histogram.UnknownCounterReset
		}
		_ = native.Normalize(h) // The store has taken it.
		samples[i].H = h
	}
	return samples, owned
}
