package engine

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
)

// A census names suspects, and this file asks the raw store about them. If the store does not answer, they all count,
// since a count that is too low is the worse error.

const (
	// recheckAtOnce is how many requests may be asking the store.
	recheckAtOnce = 4
	// The store has recheckTimeout to answer, and recheckTimePerSource more for each source that it is asked about.
	recheckTimeout, recheckTimePerSource = 500 * time.Millisecond, 200 * time.Microsecond

	seriesHeldBytes = 8 << 20
)

// recheckTimeFor returns how long the store has for questions about so many sources.
func recheckTimeFor(sources int) time.Duration {
	return recheckTimeout + time.Duration(sources)*recheckTimePerSource
}

// recheck runs ask, which puts questions about so many sources to the store, once it has its turn.
func (e *Engine) recheck(ctx context.Context, sources int, ask func(context.Context) error) error {
	return e.recheckWithin(ctx, recheckTimeFor(sources), ask)
}

func (e *Engine) recheckWithin(ctx context.Context, timeout time.Duration, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := e.rechecks.Enter(ctx)
	if err != nil {
		return err
	}
	defer e.rechecks.Leave()
	return ask(ctx)
}

// delay is one source's time of being overdue. A write to the source moves its span, so what is known of a delay stays true.
type delay struct {
	source string
	span   pane.Span
}

func delayOf(p pane.Progress) delay {
	var spans pane.Spans
	for _, lag := range p.Lags {
		spans = spans.Union(lag.Spans)
	}
	return delay{p.Source, spans.Hull()}
}

// seriesHeld is what the store has said of one selector. It does not change once it is cached.
type seriesHeld struct {
	// by says whether each delay's source has some series of the selector.
	by map[delay]bool
	// failedAt is the as_of of the newest round during which the store did not answer. It is asked again after the next.
	failedAt int64
}

func (s seriesHeld) bytes() int {
	const entryBytes = 128
	return entryBytes * (1 + len(s.by))
}

// lackingSeries returns the Lacking of census.Findings. The store is asked about each delay once for each selector.
func (e *Engine) lackingSeries(ctx context.Context, c collector.DatedCensus, selectors []pane.Selector, at int64) (lacking map[int]map[string]bool, doubt census.Doubt) {
	for i, selector := range selectors {
		var delays []delay
		for _, p := range c.Doubtful(at, selector) {
			delays = append(delays, delayOf(p))
		}
		if len(delays) == 0 {
			continue
		}
		if lacking == nil {
			lacking = map[int]map[string]bool{}
		}
		lacking[i] = map[string]bool{}
		held := e.learnSeriesHeld(ctx, selector, delays)
		for _, d := range delays {
			switch has, known := held.by[d]; {
			case !known:
				doubt = census.Unconfirmed
			case !has:
				lacking[i][d.source] = true
			}
		}
	}
	return lacking, doubt
}

// learnSeriesHeld returns what is known of a selector, after asking about those of some delays that are new.
func (e *Engine) learnSeriesHeld(ctx context.Context, selector pane.Selector, delays []delay) seriesHeld {
	key, round := fmt.Sprint(selector), e.collector.CensusAt(math.MaxInt64).AsOf
	held, _ := e.seriesHeld.Get(key)
	unknown := slices.DeleteFunc(slices.Clone(delays), func(d delay) bool { _, known := held.by[d]; return known })
	// When rounds have stopped, the store is most likely down, and the answer should not wait for it.
	// After an outage nearly every source has a delay, and the store has no time to spare. Those sources then count as behind.
	roundsHaveStopped := e.clock.Now().UnixMilli()-round > collector.CensusLife.Milliseconds()
	if len(unknown) == 0 || held.failedAt == round || roundsHaveStopped || e.Queries.Raw.Throttled() {
		return held
	}

	var holders map[string]bool
	err := e.recheck(ctx, len(unknown), func(ctx context.Context) (err error) {
		holders, err = e.sourcesWithSeries(ctx, selector, unknown)
		return err
	})
	if err != nil {
		held.failedAt = round
	} else {
		earlier := held.by
		held.by = map[delay]bool{}
		maps.Copy(held.by, earlier)
		maps.DeleteFunc(held.by, func(d delay, _ bool) bool { return d.span.To < round-census.BehindFor })
		for _, d := range unknown {
			held.by[d] = holders[d.source]
		}
	}
	e.seriesHeld.Put(key, held, len(key)+held.bytes())
	return held
}

// sourcesWithSeries returns those of the delays' sources that have series of a selector. It reads only the store's index.
func (e *Engine) sourcesWithSeries(ctx context.Context, selector pane.Selector, delays []delay) (map[string]bool, error) {
	from, sources := int64(math.MaxInt64), make([]plan.Source, len(delays))
	for i, d := range delays {
		// A series is overdue for BehindFor after its last sample.
		from = min(from, d.span.From-census.BehindFor)
		sources[i] = plan.Source(d.source)
	}
	querier, err := e.reader().Querier(from, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	defer querier.Close()

	holders := map[string]bool{}
	sourceLabels := e.follower.Catalog().SourceLabels
	for _, ofSources := range evaluate.Select(sourceLabels, sources) {
		matchers := slices.Concat(ofSources, selector)
		if ofSources[0].Matches("") {
			names, _, err := querier.LabelValues(ctx, model.MetricNameLabel, &storage.LabelHints{Limit: 1}, matchers...)
			if err != nil {
				return nil, err
			}
			holders[string(plan.Unlabelled)] = len(names) > 0
			continue
		}
		label := ofSources[0].Name
		values, _, err := querier.LabelValues(ctx, label, nil, matchers...)
		if err != nil {
			return nil, err
		}
		for _, value := range values {
			holders[string(sourceLabels.Of(labels.FromStrings(label, value)))] = true
		}
	}
	return holders, nil
}

// recheckSuspects finds which of the sources that are silent in a round have returned, and which of those that are behind in last have caught up.
func (e *Engine) recheckSuspects(ctx context.Context, round, last collector.DatedCensus, selectors []pane.Selector, at int64) (found census.Findings, _ census.Doubt) {
	behind, silent := last.Behind(at, selectors...), round.Silent(at, selectors...)
	if len(behind)+len(silent) == 0 {
		return found, 0
	}
	err := e.recheck(ctx, len(behind)+len(silent), func(ctx context.Context) error {
		// Only a source that has written can have changed, and reading the others' samples would cost more than the query.
		written, err := e.lastWrites(ctx, slices.Concat(sourcesOf(behind), sourcesNamed(silent)))
		if err != nil {
			return err
		}
		isIdle := func(source string, since int64) bool {
			newest, known := written[source]
			return known && newest < since-clock.Slack.Milliseconds()
		}
		behind = slices.DeleteFunc(behind, func(p pane.Progress) bool { return !p.Unconfirmed && isIdle(p.Source, last.AsOf) })
		maps.DeleteFunc(silent, func(source string, _ pane.Metrics) bool { return isIdle(source, round.AsOf) })

		// After an outage every source is a suspect that is writing, and each raw answer would read them all beside their backlogs.
		ctx = schedule.With(ctx, schedule.Background)
		returned, err := e.returned(ctx, silent, selectors, at)
		if err != nil {
			return err
		}
		stillBehind, err := e.behindInStore(ctx, behind, sourcesNamed(returned), selectors, at, last.Through)
		if err != nil {
			return err
		}
		found = census.Findings{CaughtUp: map[string]bool{}, Returned: returned, Behind: maps.Clone(returned)}
		maps.DeleteFunc(found.Behind, func(source string, _ bool) bool { return !stillBehind[source] })
		for _, p := range behind {
			found.CaughtUp[p.Source] = !stillBehind[p.Source]
		}
		return nil
	})
	if err != nil { // Nothing is found, so every suspect counts.
		return found, census.Unconfirmed
	}
	return found, 0
}

// returned returns those of some silent sources that have lately written all the metrics that they had stopped.
func (e *Engine) returned(ctx context.Context, silent map[string]pane.Metrics, selectors []pane.Selector, at int64) (map[string]bool, error) {
	if len(silent) == 0 {
		return nil, nil
	}
	lately := pane.Span{From: at - census.BehindFor + 1, To: at + census.BehindFor}
	for _, selector := range selectors {
		// Silence goes by metric alone.
		endings, err := evaluate.Endings(ctx, e.reader(), e.follower.Catalog().SourceLabels, sourcesNamed(silent), lately, matchersOnName(selector)...)
		if err != nil {
			return nil, err
		}
		for source, ending := range endings {
			isWritten := func(metric pane.Metric) bool { _, has := ending[metric]; return has }
			silent[string(source)] = slices.DeleteFunc(silent[string(source)], isWritten)
		}
	}
	returned := map[string]bool{}
	for source, stopped := range silent {
		if len(stopped) == 0 {
			returned[source] = true
		}
	}
	return returned, nil
}

// behindInStore returns those of some suspects and other sources that are behind at a time, by their samples in the store.
// What falls due after through may still be on its way from a punctual sender.
func (e *Engine) behindInStore(ctx context.Context, suspects []pane.Progress, others []plan.Source, selectors []pane.Selector, at, through int64) (map[string]bool, error) {
	sources := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sourcesOf(suspects), others))))
	if len(sources) == 0 {
		return nil, nil
	}
	progress, err := evaluate.Progress(ctx, e.reader(), e.follower.Catalog().SourceLabels, sources, min(at, e.clock.Now().UnixMilli()), selectors...)
	if err != nil {
		return nil, err
	}
	behind := map[string]bool{}
	for _, p := range census.Of(pane.Through(pane.KeepBacklogs(suspects, progress, at), through)).Behind(at, nil) {
		behind[p.Source] = true
	}
	return behind, nil
}

// lastWrites returns when each of some sources last wrote. It lacks those of a log that does not answer.
func (e *Engine) lastWrites(ctx context.Context, sources []plan.Source) (map[string]int64, error) {
	layout, err := e.raw.Layout(ctx)
	if err != nil {
		return nil, err
	}
	byLog := make([][]plan.Source, layout.Logs)
	for _, source := range sources {
		byLog[layout.LogOf(source)] = append(byLog[layout.LogOf(source)], source)
	}
	tables := make([]storeapi.SourcesReply, layout.Logs)
	var asked sync.WaitGroup
	for log, sources := range byLog {
		if len(sources) > 0 {
			asked.Go(func() { tables[log], _ = e.raw.Sources(ctx, log, storeapi.SourcesRequest{Sources: sources}) })
		}
	}
	asked.Wait()
	written := map[string]int64{}
	for _, table := range tables {
		for _, row := range table.Sources {
			written[string(row.Source)] = row.Newest.Time
		}
	}
	return written, nil
}

func sourcesOf(all []pane.Progress) (sources []plan.Source) {
	for _, p := range all {
		sources = append(sources, plan.Source(p.Source))
	}
	return sources
}

// sourcesNamed returns the keys of a map, in order.
func sourcesNamed[V any](byName map[string]V) (sources []plan.Source) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		sources = append(sources, plan.Source(name))
	}
	return sources
}
