package agent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// accepted is the age of the oldest sample that a write may carry.
	accepted = int64(remotewrite.DefaultPast / time.Millisecond)
	// retentionMargin allows for clocks that differ, and for evaluations that are under way.
	retentionMargin = int64(time.Hour / time.Millisecond)
)

// holding is what the sample store has of one source.
type holding struct {
	// Epoch had begun before any of Have was read from the raw store.
	Epoch uint64
	// Have is the times at which the sample store equals the raw store, up to the published position.
	Have pane.Spans
	// Copied covers the samples that came from the raw store and not from a write. No marker need cover those.
	Copied pane.Spans
	// Used is when the source was last claimed, written or asked for.
	Used int64

	// round changes whenever Have loses anything, which voids the refills that are under way.
	round uint64
}

// holdings says what the agent can vouch for. An empty or old disk, a new epoch, a longer plan and a failed
// append all come down to times that a holding lacks, and the keeper's refill mends them all.
type holdings struct {
	Sources map[plan.Source]holding
	// Retention is how much history of all metrics the plans call for, and Older the rest.
	// They are kept on disk, because plans are not.
	Retention int64
	Older     older
	// Unsure is the times at which a foreign raw store may show samples that no write was acknowledged for,
	// and that the sample store lacks whatever Have says. One that it refused may be on some of its replicas.
	Unsure pane.Spans
	// Stragglers is empty with the embedded store.
	Stragglers stragglers `cbor:",omitzero"`
	// Lacked is when the sample store was last found to lack samples that the member had acknowledged, or 0.
	Lacked int64
	Debt   debt `cbor:",omitzero"`

	// afforded is the oldest time that the disk budget has room for, or 0. It is found anew after a restart or for another plan.
	afforded int64

	wall   wall
	rounds uint64
}

// wanted returns the times that every holding should have.
func (h *holdings) wanted() pane.Span {
	span := h.whole()
	span.From = min(span.From, max(h.wall.now()-h.Older.Age-retentionMargin, h.afforded))
	return span
}

// whole returns the times at which a holding should have every metric.
func (h *holdings) whole() pane.Span {
	from := h.wall.now() - retentionMargin
	return pane.Span{From: min(from-accepted, max(from-h.Retention, h.afforded)), To: rawclient.EndOfTime}
}

// reset starts a source afresh at an epoch.
func (h *holdings) reset(source plan.Source, epoch uint64) {
	if h.Sources == nil {
		h.Sources = map[plan.Source]holding{}
	}
	h.rounds++
	h.Sources[source] = holding{Epoch: epoch, Used: h.wall.now(), round: h.rounds}
}

// use makes sure that a source is held, or will be, at the given epoch or a later one.
func (h *holdings) use(source plan.Source, epoch uint64) {
	if held, ok := h.Sources[source]; !ok || held.Epoch < epoch {
		h.reset(source, epoch)
	}
	h.touch(source)
}

// touch keeps a source's holding, if it has one, from being trimmed as unused.
func (h *holdings) touch(source plan.Source) {
	if held, ok := h.Sources[source]; ok {
		held.Used = h.wall.now()
		h.Sources[source] = held
	}
}

// current reports whether the sample store has a source's newest samples.
func (h *holdings) current(source plan.Source) bool {
	return h.has(source, pane.Span{From: h.wall.now() - minSlice/2, To: rawclient.EndOfTime})
}

// has reports whether the sample store has all of a source's samples in spans.
func (h *holdings) has(source plan.Source, spans ...pane.Span) bool {
	return h.hasMetrics(source, nil, spans...)
}

// hasMetrics is has for the samples of some metrics, or of all if there are none.
func (h *holdings) hasMetrics(source plan.Source, metrics []string, spans ...pane.Span) bool {
	set := pane.Set(spans...)
	if len(set) > 0 && len(h.Older.Metrics) > 0 && set[0].From < h.Older.Before && !h.Older.covers(metrics) {
		return false
	}
	return len(set.Subtract(h.Sources[source].Have)) == 0
}

// gain records that a span was read from the raw store during a round, and where it had samples.
func (h *holdings) gain(source plan.Source, round uint64, span pane.Span, copied ...pane.Span) {
	if held, ok := h.Sources[source]; ok && held.round == round {
		h.pay(source, span, h.wall.now())
		held.Have = held.Have.Union(pane.Set(span))
		held.Copied = held.Copied.Union(pane.Set(copied...))
		h.Sources[source] = held
	}
}

// lose records that the sample store may lack any source's samples in spans.
func (h *holdings) lose(spans pane.Spans) {
	h.rounds++
	for source, held := range h.Sources {
		held.Have, held.round = held.Have.Subtract(spans), h.rounds
		h.Sources[source] = held
	}
}

// loseRefused records that the raw store may hold samples of a batch though it refused them, from an earlier attempt.
// Unless that attempt is fenced off, it may also store them later.
func (h *holdings) loseRefused(sourceLabels plan.SourceLabels, batch []rawclient.Series, refusals []rawclient.Refusal, fenced bool) {
	for _, r := range refusals {
		if r.Cause == rawclient.Conflict || len(r.Times) == 0 {
			continue
		}
		source, span := sourceLabels.Of(batch[r.Series].Labels), pane.Span{From: slices.Min(r.Times), To: slices.Max(r.Times)}
		if h.loseOf(source, span); r.ForNow && !fenced {
			h.Stragglers.expect(source, span, h.wall.now())
		}
	}
}

// loseOf is lose for one source.
func (h *holdings) loseOf(source plan.Source, span pane.Span) {
	if held, ok := h.Sources[source]; ok {
		h.rounds++
		held.Have, held.round = held.Have.Subtract(pane.Spans{span}), h.rounds
		h.Sources[source] = held
	}
}

// distrust adds to Unsure.
func (h *holdings) distrust(spans pane.Spans) { h.Unsure = coarsen(h.Unsure.Union(spans)) }

// epochs returns the epoch of each source, if the sample store has all that the raw store shows of them in spans.
func (h *holdings) epochs(sources []plan.Source, spans pane.Spans) []controlapi.Epoch {
	if len(h.Unsure.Intersect(spans)) > 0 {
		return nil
	}
	return h.held(sources, spans)
}

// held is epochs for the samples that were acknowledged.
func (h *holdings) held(sources []plan.Source, spans pane.Spans) []controlapi.Epoch {
	epochs := make([]controlapi.Epoch, len(sources))
	for i, source := range sources {
		if !h.has(source, spans...) {
			return nil
		}
		epochs[i] = controlapi.Epoch{Source: source, Number: h.Sources[source].Epoch}
	}
	return epochs
}

// trim gives up the times before those that were wanted at aged, and sources that nobody has used for as long.
// It returns the oldest time that is still held, and the one before which only the metrics of Older are.
func (h *holdings) trim(aged int64) (before, older int64) {
	unproven := max(h.wall.now()-aged, 0)
	h.moveOlder()
	h.trimDebt(aged)
	wanted := h.wanted()
	wanted.From -= unproven
	h.Unsure = h.Unsure.Intersect(pane.Set(wanted))
	maps.DeleteFunc(h.Sources, func(_ plan.Source, held holding) bool { return held.Used < wanted.From })
	for source, held := range h.Sources {
		held.Have, held.Copied = held.Have.Intersect(pane.Set(wanted)), held.Copied.Intersect(pane.Set(wanted))
		h.Sources[source] = held
	}
	return wanted.From, min(h.Older.Before, h.whole().From-unproven)
}

// gap is the newest run of wanted times that a source lacks.
type gap struct {
	source plan.Source
	round  uint64
	span   pane.Span
	// spare means that it is one of the debt, and of no holding. waits means that a claim may soon make its refill needless.
	spare, waits bool
}

// missing returns the gap of each source that has one, sorted by source.
func (h *holdings) missing() []gap {
	var gaps []gap
	wanted := pane.Set(h.wanted())
	for source, held := range h.Sources {
		if lacks := wanted.Subtract(held.Have); len(lacks) > 0 {
			gaps = append(gaps, gap{source: source, round: held.round, span: lacks[len(lacks)-1]})
		}
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.source, b.source) })
	return gaps
}
