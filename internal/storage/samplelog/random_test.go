package samplelog

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var seeds = flag.Int("seeds", 6, "how many random histories to try")

// naive is the store that a log should be equal to: the first value of each series and time.
type naive map[string]*series.Series

// refused is a sample of a write.
type refused struct {
	series int
	time   int64
}

func (n naive) write(all []series.Series) (conflicts []refused, added []series.Series) {
	for i, s := range all {
		news, times := n.add(s)
		for _, t := range times {
			conflicts = append(conflicts, refused{i, t})
		}
		added = append(added, news)
	}
	for _, beats := range replica.Beats(added) {
		n.add(beats)
	}
	return conflicts, added
}

// add returns the samples that are new, and the times of those that conflict.
func (n naive) add(s series.Series) (news series.Series, conflicts []int64) {
	stored := n[s.Labels.String()]
	if stored == nil {
		stored = &series.Series{Labels: s.Labels}
		n[s.Labels.String()] = stored
	}
	news.Labels = s.Labels
	for _, sample := range s.Samples {
		at, taken := series.Find(stored.Samples, sample.T)
		if !taken {
			stored.Samples = slices.Insert(stored.Samples, at, sample)
			news.Samples = append(news.Samples, sample)
		} else if !stored.Samples[at].Same(sample) {
			conflicts = append(conflicts, sample.T)
		}
	}
	return news, conflicts
}

func (n naive) answer(q question) (found []series.Series) {
	for _, s := range n {
		samples := slices.DeleteFunc(slices.Clone(s.Samples), func(s series.Sample) bool { return !q.Has(s.T) })
		fails := slices.ContainsFunc(q.matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Labels.Get(m.Name)) })
		if len(samples) > 0 && !fails {
			found = append(found, series.Series{Labels: s.Labels, Samples: samples})
		}
	}
	return sortedByLabels(found)
}

// story is one random history of a log.
type story struct {
	*world
	*untidy
	model naive
	// added has the new samples of each write and import, and marks the head before each.
	added [][]series.Series
	marks []objectlog.Position
	// grades are those that the owner was seen to add.
	grades []series.Series
	// shards has the shard that each source was first given.
	shards map[plan.Source]int
	upkeep sync.WaitGroup
	// lastShown is what users saw at shownAt.
	lastShown []series.Series
	shownAt   objectlog.Position
}

// insist repeats a call that faults may fail.
func (s *story) insist(call func() error) {
	s.t.Helper()
	var err error
	for range 50 {
		err = call()
		if err == nil {
			return
		}
		require.ErrorIs(s.t, err, buckettest.ErrInjected)
	}
	require.NoError(s.t, err)
}

func (s *story) record(all []series.Series) []refused {
	conflicts, added := s.model.write(all)
	s.added = append(s.added, added)
	s.marks = append(s.marks, s.objects.Applied().Position)
	return conflicts
}

// writeSome has several writes under way at once, so that the later are judged against records that are not durable.
func (s *story) writeSome() {
	pending := make([]*Pending, 1+s.IntN(3))
	want := make([][]refused, len(pending))
	for i := range pending {
		w := Write{Writer: agent(pick(s.untidy, "a", "b")), Series: s.untidy.write()}
		want[i] = s.record(w.Series)
		s.insist(func() (err error) {
			pending[i], err = s.Append(s.ctx, w)
			return err
		})
	}
	for i, p := range pending {
		reply, err := p.Wait(s.ctx)
		require.NoError(s.t, err)
		var got []refused
		for _, r := range reply.Refusals {
			require.Equal(s.t, series.KindConflict, r.Kind, r.Cause)
			for _, t := range r.Times {
				got = append(got, refused{r.Series, t})
			}
		}
		require.ElementsMatch(s.t, want[i], got)
		for _, receipt := range reply.Receipts {
			if _, known := s.shards[receipt.Source]; !known {
				s.shards[receipt.Source] = receipt.Shard
			}
			require.Equal(s.t, s.shards[receipt.Source], receipt.Shard)
		}
	}
}

func (s *story) importSome() {
	distinct := naive{}
	distinct.write(s.untidy.write())
	all := distinct.answer(question{Span: allTime}) // It has beats too.
	for _, one := range all {
		for i, sample := range one.Samples {
			if sample.H != nil {
				one.Samples[i].H = must(segment.NormalHistogram(sample.H))
			}
		}
	}
	s.record(all)
	s.insist(func() error {
		_, err := s.Import(s.ctx, stream(all...))
		return err
	})
}

// changeOwner kills or deposes the owner while a write is in doubt, which its sender then repeats.
func (s *story) changeOwner() {
	former := s.Log
	w := Write{Writer: agent("a"), Series: s.untidy.write()}
	s.record(w.Series)
	_, _ = s.Append(s.ctx, w)
	time.Sleep(time.Duration(s.IntN(150)) * time.Millisecond)
	if s.IntN(2) == 0 {
		former.Close()
	}
	s.takeOver()
	s.upkeep.Go(func() {
		_ = former.Cut(s.ctx)
		former.Close()
	})
	s.send(w)
}

// checkShown checks that headers reach all that has changed for users since the last check.
func (s *story) checkShown() {
	shown, head := s.shown(), s.look().Head().Position
	s.requireCovered(s.headersAfter(s.shownAt), differences(s.lastShown, shown))
	s.lastShown, s.shownAt = shown, head
}

func (s *story) checkLookUps(snapshot *Snapshot, matchers []*labels.Matcher) {
	want := map[string][]string{}
	for _, one := range s.model.answer(question{matchers, allTime}) {
		one.Labels.Range(func(l labels.Label) { want[l.Name] = append(want[l.Name], l.Value) })
	}
	for name, values := range want {
		want[name] = slices.Compact(slices.Sorted(slices.Values(values)))
	}
	require.Equal(s.t, want, lookUps(s.t, snapshot, matchers), matchers)
}

// requireTrueHints checks that PromQL finds the same resets of histograms as it would with no hints.
func requireTrueHints(t *testing.T, all []series.Series) {
	for _, one := range all {
		for i, sample := range one.Samples[1:] {
			before := one.Samples[i]
			if sample.H == nil || before.H == nil || sample.Stale() || before.Stale() || sample.H.CounterResetHint == histogram.GaugeType {
				continue
			}
			bare := sample.H.Copy()
			bare.CounterResetHint = histogram.UnknownCounterReset
			require.Equal(t, bare.DetectReset(before.H), sample.H.DetectReset(before.H), "%s at %d", one.Labels, sample.T)
		}
	}
}

// learnGrades adds to the model those that it lacks, since it cannot work them out. From then on they must stay, as samples do.
func (s *story) learnGrades(snapshot *Snapshot) {
	for _, one := range read(s.t, snapshot, allTime.From, allTime.To, labels.MustNewMatcher(labels.MatchEqual, "__name__", replica.BeatName)) {
		if replica.IsGrade(one.Labels) {
			news, _ := s.model.add(one)
			s.grades = append(s.grades, news)
		}
	}
}

func (s *story) check() {
	s.checkShown()
	snapshot := s.look()
	s.learnGrades(snapshot)
	q := s.question()
	s.checkLookUps(snapshot, q.matchers)
	want := s.model.answer(q)
	got := read(s.t, snapshot, q.From, q.To, q.matchers...)
	requireSame(s.t, want, got)
	asChunks := readChunks(s.t, snapshot, q.From, q.To, q.matchers...)
	requireSame(s.t, want, asChunks)
	requireTrueHints(s.t, slices.Concat(got, asChunks))
	for i := range got {
		for j, sample := range got[i].Samples {
			if sample.H != nil && !sample.Stale() {
				normal := want[i].Samples[j].H.Copy()
				require.NoError(s.t, native.Normalize(normal))
				require.True(s.t, normal.Equals(sample.H), "%#v is read as %#v", normal, sample.H)
				require.Equal(s.t, want[i].Samples[j].H.CounterResetHint == histogram.GaugeType, sample.H.CounterResetHint == histogram.GaugeType)
			}
		}
	}

	sources := []plan.Source{s.sourceLabels.Of(s.labels()), s.sourceLabels.Of(s.labels())}
	want = slices.DeleteFunc(want, func(one series.Series) bool { return !slices.Contains(sources, s.sourceLabels.Of(one.Labels)) })
	requireSame(s.t, want, read(s.t, snapshot.Only(sources...), q.From, q.To, q.matchers...))

	if len(s.marks) > 0 {
		since := s.IntN(len(s.marks))
		s.requireCovered(s.headersAfter(s.marks[since]), slices.Concat(s.added[since:]...))
	}
}

func (s *story) step() {
	s.path.SetPlan(buckettest.Random(s.Uint64(), 0.02, 3*time.Second))
	log := s.Log
	switch choice := s.IntN(20); {
	case choice < 8:
		s.writeSome()
	case choice < 9:
		// Enough for segments to be merged in memory.
		for range packSegments {
			s.writeSome()
			_ = log.RollUp(s.ctx)
		}
	case choice < 13:
		step := pick(s.untidy, log.RollUp, log.RollUp, log.Cut, log.Compact)
		s.upkeep.Go(func() { _ = step(s.ctx) })
	case choice < 14:
		s.importSome()
	case choice < 15:
		s.changeOwner()
	case choice < 17:
		time.Sleep(pick(s.untidy, time.Second, 2*time.Minute, 20*time.Minute))
	default:
		s.path.SetPlan(buckettest.Latency(10 * time.Millisecond))
		s.check()
	}
}

// lookUps is the answers to the label look-ups of one selector over all time.
func lookUps(t *testing.T, from storage.Queryable, matchers []*labels.Matcher) map[string][]string {
	querier := must(from.Querier(allTime.From, allTime.To))
	defer querier.Close()
	names, _, err := querier.LabelNames(context.Background(), nil, slices.Clone(matchers)...)
	require.NoError(t, err)
	found := map[string][]string{}
	for _, name := range names {
		found[name], _, err = querier.LabelValues(context.Background(), name, nil, slices.Clone(matchers)...)
		require.NoError(t, err)
	}
	return found
}

func TestRandomHistoriesEqualPrometheus(t *testing.T) {
	for seed := range uint64(longtest.Size(1, *seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{untidy: newUntidy(seed), model: naive{}, shards: map[plan.Source]int{}}
			var questions []question
			var answers [][]series.Series
			var found []map[string][]string
			inWorld(t, Config{}, func(w *world) {
				s.world = w
				defer s.upkeep.Wait()
				for range 200 {
					s.step()
				}
				s.path.SetPlan(nil)
				s.upkeep.Wait()
				w.must(w.Compact)
				w.restart()
				require.Positive(w.t, w.Stats().Blocks)
				s.learnGrades(w.look())
				for range 10 {
					q := s.question()
					questions = append(questions, q)
					answers = append(answers, read(w.t, w.look(), q.From, q.To, q.matchers...))
					found = append(found, lookUps(w.t, w.look(), q.matchers[1:]))
				}
			})

			db := prometheusWith(t, append(withBeats(slices.Concat(s.added...)...), s.grades...))
			for i, q := range questions {
				requireSame(t, read(t, db, q.From, q.To, slices.Clone(q.matchers)...), answers[i])
				require.Equal(t, lookUps(t, db, q.matchers[1:]), found[i], q)
			}
		})
	}
}

// prometheusWith returns a TSDB with the samples that were kept. It gets them in the order of their arrival.
// It cannot be the appender of conflicts, since of two late values it keeps either.
func prometheusWith(t *testing.T, added []series.Series) *tsdb.DB {
	db := openPrometheus(t)
	for _, s := range added {
		for i := range s.Samples {
			appendToPrometheus(t, db, series.Series{Labels: s.Labels, Samples: s.Samples[i : i+1]})
		}
	}
	return db
}

func openPrometheus(t testing.TB) *tsdb.DB {
	options := tsdb.DefaultOptions()
	options.WALSegmentSize = -1
	options.OutOfOrderTimeWindow = 500 * hour
	options.MinBlockDuration, options.MaxBlockDuration = 1000*hour, 1000*hour
	db, err := tsdb.Open(t.TempDir(), nil, nil, options, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// appendToPrometheus appends the first sample of each series.
func appendToPrometheus(t testing.TB, db *tsdb.DB, all ...series.Series) {
	appender := db.Appender(t.Context())
	for _, s := range all {
		if sample := s.Samples[0]; sample.H == nil {
			must(appender.Append(0, s.Labels, sample.T, sample.F))
		} else {
			must(appender.AppendHistogram(0, s.Labels, sample.T, nil, sample.H.Copy().Compact(0)))
		}
	}
	require.NoError(t, appender.Commit())
}
