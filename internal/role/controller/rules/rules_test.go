package rules

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// world commits changes to a State, by way of their encoding.
type world struct {
	*State
	t       testing.TB
	records []storeapi.CatalogRecord
}

func newWorld(t testing.TB) *world { return &world{State: new(State), t: t} }

func (w *world) add(r storeapi.CatalogRecord) {
	r.Position.Seq = uint64(len(w.records) + 1)
	w.records = append(w.records, r)
	next, err := w.Apply(storeapi.CatalogChanges{Records: []storeapi.CatalogRecord{r}})
	require.NoError(w.t, err)
	w.State = next
}

func (w *world) do(edit func(*Change)) {
	record, err := w.Propose(1000, 1, func(c *Change) error {
		edit(c)
		return nil
	})
	require.NoError(w.t, err)
	if record != nil {
		w.add(storeapi.CatalogRecord{Data: record})
	}
}

func (w *world) gap() {
	w.add(storeapi.CatalogRecord{Gap: &objectlog.Gap{ID: fmt.Sprint(len(w.records))}})
}

func (w *world) next(metric string) *Installed {
	p := &plan.Plan{Generation: w.Next(), ID: uint64(len(w.records) + 1000)}
	return &Installed{Plan: p, Intent: Intent{Queries: summing(metric).Queries}}
}

func summing(metrics ...string) (owned controlapi.Owned) {
	for _, metric := range metrics {
		owned.Queries = append(owned.Queries, plan.Query{Name: metric, Expr: "sum(" + metric + ")"})
	}
	return owned
}

func (w *world) install(owner string, metrics ...string) {
	w.do(func(c *Change) {
		require.NoError(w.t, c.Install(Edit{Owner: owner, ID: uint64(len(w.records) + 1), Wanted: NewWanted(summing(metrics...))}))
	})
}

func (w *world) stageIntent(track plan.Track, intent Intent) {
	g := w.next("")
	g.Intent = intent
	w.do(func(c *Change) { require.NoError(w.t, c.Stage(c.Basis(track), g, Cause{})) })
}

func (w *world) stage(metric string) {
	w.install(plan.DefaultOwner, metric)
	w.stageIntent(plan.Large, w.Intent())
}

func (w *world) activate() { w.do(func(c *Change) { c.Activate(c.Basis(plan.Large).Staged) }) }

func (w *world) kept() []controlapi.Kept {
	kept, err := w.Kept([]uint64{w.Catalog().Owner(plan.DefaultOwner).Install.ID})
	require.NoError(w.t, err)
	return kept
}

func TestAGapVoidsEveryGenerationInUseAndKeepsTheNewestQueries(t *testing.T) {
	w := newWorld(t)
	w.stage("a")
	w.activate()
	w.stage("b")
	w.activate()
	w.stage("c")
	w.stageIntent(plan.Small, w.Intent())
	admitted := w.Basis(plan.Large)
	for range 2 {
		w.gap()
		require.Equal(t, Basis{Restage: 3, Gap: w.Catalog().Gap}, w.Basis(plan.Large))
		require.Empty(t, w.Catalog().InUse())
		require.False(t, w.Catalog().Building())
		require.Equal(t, w.Position(), w.Published())
	}
	require.Equal(t, summing("c").Queries, w.Intent().Queries)
	_, reason, err := w.RollbackTo(plan.DefaultOwner, 0)
	require.NoError(t, err)
	require.Equal(t, "rollback to 2", reason)
	w.do(func(c *Change) { require.ErrorIs(t, c.Stage(admitted, w.next("d"), Cause{}), ErrOvertaken) })
}

func TestAGenerationThatHasAgedOutIsNotTakenForLost(t *testing.T) {
	w := newWorld(t)
	w.stage("old")
	kept := w.kept()
	for range keptGenerations {
		w.stage("new")
	}
	w.gap()
	w.do(func(c *Change) { require.NoError(t, c.TakeBack(kept)) })
	require.Zero(t, w.Lost())
}

func TestAReportOfAnotherPlanWithTheSameNumberCountsForNothing(t *testing.T) {
	key := plan.Summary{Engines: []string{"e"}}
	p := &plan.Plan{Summaries: []*plan.Summary{&key}, ID: 5}
	p.SetGeneration(2)
	catalog := &plan.Catalog{Nodes: []plan.Node{{ID: "e", Tier: plan.Engine}}}
	for id, ready := range map[uint64]bool{4: false, 5: true} {
		said := controlapi.GenerationReport{Generation: 2, ID: id, Summaries: []controlapi.SummaryReport{{Key: key.Key, Ready: true}}}
		require.Equal(t, ready, Assess(p, catalog, Reports{"e": {Generations: []controlapi.GenerationReport{said}}}).Ready())
	}
}

func TestLargePlansLeaveASnapshotThatFitsInACall(t *testing.T) {
	w := newWorld(t)
	large := func(bytes int) *Installed {
		g := w.next("a")
		g.Report = make([]byte, bytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(g.Report) // It never fails.
		return g
	}
	for range 8 {
		w.do(func(c *Change) {
			require.NoError(t, c.Stage(c.Basis(plan.Large), large(maxInstalledBytes-1<<16), Cause{}))
		})
	}
	snapshot, err := w.Snapshot()
	require.NoError(t, err)
	require.Less(t, len(snapshot), keptBytes+1<<20)
	_, err = w.After(func(c *Change) error { return c.Stage(c.Basis(plan.Large), large(maxInstalledBytes), Cause{}) })
	require.True(t, wire.Is(err, wire.TooLarge))
}

// Controllers that load the log at different times must agree, and no proposal may touch the state that it is made from.
func TestASnapshotAndItsRecordsBuildTheSameState(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		var snapshot *storeapi.CatalogRecord
		var offered []controlapi.Kept
		steps := []func(){
			w.gap, w.activate,
			func() { w.stage(fmt.Sprint("m", random.IntN(3))) },
			func() { w.do(func(c *Change) { c.Register(aggregator("east", random.IntN(3))) }) },
			func() { w.do(func(c *Change) { c.MarkDown(aggregator("east", random.IntN(3)).ID) }) },
			func() { w.do(func(c *Change) { c.PlaceShards(shardsIn(random.IntN(5), "east")) }) },
			func() { w.do(func(c *Change) { c.RemoveAgent(fmt.Sprint(random.IntN(3)), 1) }) },
			func() {
				other := newWorld(t)
				other.do(func(c *Change) { c.NumberPast(random.Uint64N(30)) })
				other.stage("lost")
				offered = append(offered, other.kept()...)
				offered[len(offered)-1].Install = plan.Install{ID: random.Uint64(), Time: random.Int64N(2000)}
				w.do(func(c *Change) { require.NoError(t, c.TakeBack(offered[random.IntN(len(offered)):][:1])) })
			},
		}
		w.stage("first")
		for range 100 {
			before := w.State
			saved, err := before.Snapshot()
			require.NoError(t, err)
			steps[random.IntN(len(steps))]()
			after, err := before.Snapshot()
			require.NoError(t, err)
			require.Equal(t, saved, after)
			if snapshot == nil || random.IntN(20) == 0 {
				snapshot = &storeapi.CatalogRecord{Position: before.Position(), Data: saved}
			}
			loaded, err := new(State).Apply(storeapi.CatalogChanges{Snapshot: snapshot, Records: w.records[snapshot.Position.Seq:]})
			require.NoError(t, err)
			want, _ := w.Snapshot()
			got, _ := loaded.Snapshot()
			require.Equal(t, want, got, "seed %d", seed)
			require.LessOrEqual(t, len(w.Catalog().Generations), keptGenerations)
			require.NotNil(t, w.Installed(w.Basis(plan.Large).Newest()))
		}
	}
}

func FuzzApply(f *testing.F) {
	w := newWorld(f)
	w.do(func(c *Change) { c.Register(aggregator("east", 0)) })
	w.stage("a")
	snapshot, err := w.Snapshot()
	require.NoError(f, err)
	carried, err := CarriedRecord([]plan.Query{{Name: "a", Expr: "a"}}, 3)
	require.NoError(f, err)
	for _, record := range [][]byte{w.records[0].Data, w.records[1].Data, snapshot, carried} {
		_, body, err := controlapi.OpenRecord(record)
		require.NoError(f, err)
		plain, err := snappy.Decode(nil, body)
		require.NoError(f, err)
		f.Add(plain, uint(3))
	}
	f.Fuzz(func(t *testing.T, body []byte, flip uint) {
		apply := func(record []byte) (*State, error) {
			return new(State).Apply(storeapi.CatalogChanges{Records: []storeapi.CatalogRecord{{Data: record}, {Gap: &objectlog.Gap{}}}})
		}
		_, _ = apply(body)
		_, _ = apply(controlapi.SealRecord(0, body))
		record := controlapi.SealRecord(0, snappy.Encode(nil, body))
		state, err := apply(record)
		if err != nil {
			return
		}
		state.FoldDue(0)
		state.Intent()
		_, err = state.Snapshot()
		require.NoError(t, err)
		damaged := slices.Clone(record)
		damaged[flip%uint(len(record))] ^= 1
		_, err = apply(damaged)
		require.ErrorIs(t, err, controlapi.ErrDamaged)
	})
}

func TestEveryRecordThatIsWrittenCanBeRead(t *testing.T) {
	for _, written := range []*Installed{{Text: "a label value of \xff"}, {Readers: make([][]int, 200_000)}, {Report: make([]byte, 1<<20)}} {
		value, err := controlapi.Encode(written)
		require.NoError(t, err)
		read, err := controlapi.Decode[Installed](value)
		require.NoError(t, err)
		require.Equal(t, written, read)
	}
}

func TestARecordOfALaterFormatAsksForAnUpgrade(t *testing.T) {
	record := []byte{controlapi.Format + 1, 0, 0, 0, 0, 0, 0, 0, 0}
	_, err := open(binary.BigEndian.AppendUint32(record, durable.Checksum(record)))
	require.ErrorContains(t, err, "upgrade this node")
}
