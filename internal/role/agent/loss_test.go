package agent_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

type guardedKey struct{}

func (*life) Guarded(ctx context.Context) context.Context {
	return context.WithValue(ctx, guardedKey{}, true)
}

// Whole answers as the controller does: a loss is open until each member with a claim has a receipt.
func (l *life) Whole(ctx context.Context, _ int, _ int64) (err error) {
	w := l.host.world
	w.locked(func() {
		for _, e := range w.sources {
			for _, n := range w.losses {
				if slices.ContainsFunc(e.Claims, func(c plan.Claim) bool {
					receipt, _ := n.Confirmed(ctx, w.raw, c.Member)
					return receipt == 0
				}) {
					err = errors.New("a loss is open")
				}
			}
		}
	})
	return err
}

func (l *life) Connected(int) (at time.Time) {
	l.host.locked(func() { at = l.host.restarted })
	return at
}

// gated fails the guarded reads of a store with an open loss.
type gated struct {
	storage.Querier
	life *life
}

func (q gated) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if err := q.life.Whole(ctx, 0, 0); err != nil && ctx.Value(guardedKey{}) != nil {
		return storage.ErrSeriesSet(err)
	}
	withheld := ""
	q.life.host.locked(func() { withheld = q.life.host.withheld })
	if withheld != "" && slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "host" && m.Matches(withheld) }) {
		return storage.ErrSeriesSet(rawclient.ErrForbidden)
	}
	return q.Querier.Select(ctx, sorted, hints, matchers...)
}

// cutPower takes the store back to a copy, and has the controller find that it lost what arrived since a time.
func (w *world) cutPower(backup *rawclient.Memory, since int64) rawclient.Notice {
	w.loseSamples(backup)
	return w.open(since)
}

// open has the controller find that the store has restarted, and lost what arrived since a time.
func (w *world) open(since int64) rawclient.Notice {
	n := w.announce(since)
	w.locked(func() { w.losses, w.restarted = append(w.losses, n), time.Now() })
	return n
}

// moveHost has a write a sample that the returned copy of the store lacks. Then a stops, and the host goes on through b.
func moveHost(w *world) (a, b *host, sample rawclient.Series, lacking *rawclient.Memory) {
	a, b = w.host("a"), w.host("b")
	a.steady("one", time.Minute)
	lacking, sample = w.backUp(), point("x", "one", now(), 1)
	a.write(sample)
	a.stop()
	pass(2 * time.Minute)
	b.write(point("y", "one", now(), 1))
	return a, b, sample, lacking
}

func (w *world) requireHolds(sample rawclient.Series) {
	w.t.Helper()
	series := []rawclient.Series{sample}
	held, err := rawclient.Compare(w.t.Context(), w.store(), series, rawclient.Hull(series), false)
	require.NoError(w.t, err)
	require.Empty(w.t, held[0].Absent)
	require.Empty(w.t, held[0].Conflicts)
}

func onBothStores(t *testing.T, story func(*testing.T, *world)) {
	for name, foreign := range map[string]bool{"embedded": false, "foreign": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = foreign
				story(t, w)
			})
		})
	}
}

func TestAConflictIsNotMissedWhileAnotherAgentOwesTheSample(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		a, b, sample, lacking := moveHost(w)
		b.write(point("x", "two", now(), 1))
		notice := w.cutPower(lacking, w.start)
		other := point("x", "one", sample.Samples[0].T, 2)
		b.refuse(other)
		b.write(point("x", "two", ago(time.Hour), 1)) // A source with one writer does not wait.

		a.boot()
		pass(2 * time.Minute)
		require.True(t, a.confirmed(notice))
		refusals, err := b.try(other)
		require.NoError(t, err)
		require.Len(t, refusals, 1)
		w.requireHolds(sample)
	})
}

func TestASampleThatWasStampedAheadIsNotReplacedWhileItIsOwed(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		a, b := w.host("a"), w.host("b")
		b.write(point("y", "one", now(), 1), point("y", "two", now(), 1))
		lacking, sample := w.backUp(), point("x", "one", ago(-9*time.Minute), 1)
		a.write(sample)
		a.stop()
		pass(time.Second)
		w.cutPower(lacking, w.start)
		pass(time.Second)
		b.refuse(point("x", "one", sample.Samples[0].T, 2))
		b.write(point("y", "two", now(), 1))
		pass(2 * time.Minute)
		calls := w.count(nil)
		b.steady("two", time.Minute)
		require.Zero(t, calls()["controller owns"], "a source with one writer asks once")

		a.boot()
		pass(2 * time.Minute)
		w.requireHolds(sample)
	})
}

func TestABatchInDoubtReplacesNoLostSampleAfterARestart(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		a, b, sample, lacking := moveHost(w)
		w.setDown("raw", true)
		b.refuse(point("x", "one", sample.Samples[0].T, 2))
		b.stop()
		notice := w.cutPower(lacking, w.start)
		w.setDown("raw", false)
		b.boot()
		pass(2 * time.Minute)
		a.boot()
		pass(2 * time.Minute)
		w.requireHolds(sample)
		require.Equal(t, rawclient.Whole, w.receipt("a", notice))
		require.Equal(t, rawclient.Whole, w.receipt("b", notice))
	})
}

func TestABatchThatACrashCutShortReplacesNoLostSample(t *testing.T) {
	xfail.Always(t, "a batch that an agent was killed in the middle of is sent into a loss, since it may have been acknowledged")
	simulate(t, 1, func(t *testing.T, w *world) {
		a, b, sample, lacking := moveHost(w)
		w.setFault(func(h *host, step string) error {
			if step == "raw series" {
				h.kill()
				return errors.New("killed")
			}
			return nil
		})
		b.refuse(point("x", "one", sample.Samples[0].T, 2))
		b.crash()
		w.setFault(nil)
		w.cutPower(lacking, w.start)
		b.boot()
		pass(2 * time.Minute)
		a.boot()
		pass(2 * time.Minute)
		w.requireHolds(sample)
	})
}

// Each has a batch in doubt that conflicts with what the other owes, and needs its writer to send what it owes itself.
func TestTwoWritersWithBatchesInDoubtMendALoss(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		a, b := w.host("a"), w.host("b")
		lacking, at := w.backUp(), now()
		a.write(point("x", "one", at, 1))
		b.write(point("y", "one", at, 1))
		pass(2 * time.Minute)
		w.setDown("raw", true)
		a.refuse(point("y", "one", at, 2))
		b.refuse(point("x", "one", at, 2))
		pass(20 * time.Second)
		notice := w.cutPower(lacking, w.start)
		w.setDown("raw", false)
		pass(3 * time.Minute)
		require.True(t, a.confirmed(notice) && b.confirmed(notice))
		w.requireHolds(point("x", "one", at, 1))
		w.requireHolds(point("y", "one", at, 1))
	})
}

func TestARefillDoesNotCopyWhatAnotherAgentOwes(t *testing.T) {
	onBothStores(t, func(_ *testing.T, w *world) {
		a, b, _, lacking := moveHost(w)
		w.locked(func() { w.setClaim("host=one", "a", 0, now()) }) // b now answers for the host
		w.cutPower(lacking, w.start)
		request := b.request("one", now())
		b.requireNotReady(request)
		pass(2 * time.Minute)
		b.requireNotReady(request)

		w.locked(func() { w.sources["host=one"].Claims[0].Released = 0 })
		a.boot()
		pass(2 * time.Minute)
		b.requireLevel("one")
	})
}

func TestChangesAreNotReadFromAHole(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		w.host("b").write(point("x", "two", now(), 1))
		h.write(point("x", "one", now(), 1))
		lacking, before := w.backUp(), h.changes(pull.Now).Position
		h.write(point("late", "one", ago(time.Hour), 1))
		h.stop()
		w.restore(lacking)
		w.open(w.start)
		w.setFault(func(_ *host, step string) error {
			if step == "raw series" {
				return errDown
			}
			return nil
		})
		h.boot()
		_, err := h.agent.Changes(t.Context(), pull.ChangesRequest{Member: "a", After: before})
		require.ErrorContains(t, err, "a loss is open")
	})
}

func TestAnAgentKeepsItsSamplesWhenTheSourceLabelsChange(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		lacking, sample := w.backUp(), point("x", "one", now(), 1)
		h.write(sample)
		h.stop()
		w.restore(lacking)
		w.locked(func() { w.sourceLabels, w.sources = plan.SourceLabels{"__name__"}, map[plan.Source]*plan.Enrolment{} })
		require.NoError(t, agent.Forsake(h.disk.Mount(nil)))
		h.boot()
		<-h.done
		require.ErrorContains(t, h.exit, "other source labels")
		h.boot()
		pass(time.Minute)
		w.requireHolds(sample)
	})
}

func TestAnAgentThatIsUpgradedDuringALossSendsLateSamplesAgain(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		h := w.host("a")
		lacking, late := w.backUp(), point("late", "one", ago(9*time.Hour), 1)
		h.write(late)
		pass(time.Second)
		w.restore(lacking)
		h.write(point("x", "one", now(), 1)) // It has not looked yet.
		h.stop()
		require.NoError(t, agent.ForgetArrivals(h.disk.Mount(nil)))
		notice := w.open(w.start)
		h.boot()
		pass(2 * time.Minute)
		require.True(t, h.confirmed(notice))
		w.requireHolds(late)
	})
}

func TestAnAgentThatIsUpgradedBeforeALossIsAnnouncedSendsLateSamplesAgain(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		lacking, late := w.backUp(), point("late", "one", ago(9*time.Hour), 1)
		h.write(late)
		pass(time.Second)
		w.restore(lacking)
		h.write(point("x", "one", now(), 1)) // It has not looked yet.
		h.stop()
		require.NoError(t, agent.ForgetArrivals(h.disk.Mount(nil)))
		w.locked(func() { w.losses = []rawclient.Notice{{Arrived: pane.Span{From: w.start, To: now()}}} }) // The leader has just found it.
		h.boot()
		pass(10 * time.Second)
		w.announce(w.start)
		pass(2 * time.Minute)
		w.requireHolds(late)
	})
}

func TestAnAgentThatHasNotWrittenSinceItsUpgradeMissesItsLastMarker(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		lacking, sample := w.backUp(), point("x", "one", now(), 1)
		h.write(sample)
		h.stop()
		require.NoError(t, agent.ForgetArrivals(h.disk.Mount(nil)))
		h.boot()
		pass(15 * time.Second)
		w.restore(lacking)
		pass(2 * time.Minute)
		w.requireHolds(sample)
	})
}

func TestAnAgentThatHasRefilledItsDiskSendsLateSamplesAgain(t *testing.T) {
	onBothStores(t, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		backup, since, late := w.backUp(), now(), point("late", "one", ago(9*time.Hour), 1)
		h.write(late)
		h.reboot(memdisk.New())
		h.steady("one", 30*time.Minute)
		notice := w.cutPower(backup, since)
		pass(2 * time.Minute)
		require.True(t, h.confirmed(notice))
		w.requireHolds(late)
	})
}

func TestAReceiptIsShortIfTheAgentMayLackWhatItWrote(t *testing.T) {
	for name, story := range map[string]func(h *host, lose func()){
		"its disk is emptied after the loss": func(h *host, lose func()) {
			h.stop()
			lose()
			h.reboot(memdisk.New())
		},
		"its disk is emptied after it has released the source": func(h *host, lose func()) {
			pass(20 * time.Minute)
			h.longestRead.Store(1) // so nothing is copied back
			h.reboot(memdisk.New())
			pass(time.Minute)
			lose()
			h.longestRead.Store(0)
		},
		"the sample has aged out": func(h *host, lose func()) {
			h.steady("one", 3*time.Hour)
			pass(50 * time.Hour)
			lose()
		},
		"the sample has aged out, and another has come late since": func(h *host, lose func()) {
			pass(52 * time.Hour)
			h.write(point("late", "one", ago(time.Hour), 1))
			lose()
		},
		"the sample has aged out since a refill": func(h *host, lose func()) {
			h.reboot(memdisk.New())
			h.steady("one", 3*time.Hour)
			lose()
		},
		"it is kept for a plan, and too old for the store": func(h *host, lose func()) {
			h.stop()
			h.foreign = true
			h.boot()
			require.NoError(h.t, h.prepare(reading(1, 96*time.Hour)))
			h.steady("one", 9*time.Hour)
			lose()
		},
		"it is kept for a plan, and too old for the embedded store": func(h *host, lose func()) {
			require.NoError(h.t, h.prepare(reading(1, 150*time.Hour)))
			for range 59 {
				pass(time.Hour)
				h.steady("one", scrape)
			}
			require.True(h.t, h.hasOld("late"))
			lose()
		},
		"it was sent again, and has aged out since a refill": func(h *host, lose func()) {
			h.steady("one", 3*time.Hour)
			h.restore(rawclient.NewMemory())
			h.announce(h.start)
			h.steady("one", 20*time.Minute)
			h.reboot(memdisk.New())
			h.steady("one", 20*time.Minute)
			lose()
		},
		"the store refuses it hours later": func(h *host, lose func()) {
			h.steady("one", 3*time.Hour)
			h.stop()
			lose()
			_, err := h.store().Write(h.t.Context(), []rawclient.Series{point("late", "one", h.start-(49*time.Hour).Milliseconds(), 2)}, nil)
			require.NoError(h.t, err)
			h.boot()
		},
		"the store has another value": func(h *host, lose func()) {
			h.stop()
			lose()
			_, err := h.store().Write(h.t.Context(), []rawclient.Series{point("late", "one", h.start-(49*time.Hour).Milliseconds(), 2)}, nil)
			require.NoError(h.t, err)
			h.boot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.noWitness = true
				h := w.host("a")
				backup := w.backUp()
				h.write(point("late", "one", ago(49*time.Hour), 1))
				var notice rawclient.Notice
				story(h, func() { notice = w.cutPower(backup, w.start) })
				pass(2 * time.Minute)
				require.Equal(t, rawclient.Short, w.receipt("a", notice))
			})
		})
	}
}

func TestANoticeThatOnlyAsksHasNothingSentUnlessAMarkerIsGone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		backup := w.backUp()
		h.write(point("late", "one", ago(time.Hour), 1))
		ask := func() rawclient.Receipt {
			n := rawclient.Notice{Arrived: pane.Span{From: now() / 1000 * 1000, To: now() / 1000 * 1000}}
			_, err := w.store().Write(t.Context(), nil, &rawclient.Marker{Writer: "@loss-0", Position: plan.Position(now()), Changed: n.Arrived})
			require.NoError(t, err)
			pass(time.Minute)
			return w.receipt("a", n)
		}
		calls := w.count(nil)
		require.Equal(t, rawclient.Whole, ask())
		require.Zero(t, calls()["raw series"])
		w.restore(backup)
		require.Equal(t, rawclient.Short, ask())
	})
}

func TestAnAgentUnderANewNameAnswersForItsFormerOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		w.locked(func() { h.card = "old" })
		h.reboot(memdisk.New())
		h.steady("one", time.Minute)
		backup := w.backUp()
		h.steady("one", time.Minute)
		want := w.dump(w.raw, "one")
		h.stop()
		w.restore(backup)
		w.locked(func() { w.suffix, h.card = "~2", "new" })
		h.boot()
		pass(time.Minute)
		require.Equal(t, want, w.dump(w.store(), "one"), "no notice is needed")

		notice := w.announce(w.start)
		pass(time.Minute)
		require.Equal(t, rawclient.Whole, w.receipt("a~2", notice))
		require.Equal(t, rawclient.Inherited, w.receipt("a", notice))
	})
}

func TestAResendPassesOverSeriesThatTheStoreHasNoRoomFor(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		backup, old, recent := w.backUp(), point("old", "one", ago(time.Hour), 1), point("crowded", "one", now(), 1)
		h.write(old, recent)
		w.locked(func() { w.crowded = "crowded" })
		notice := w.cutPower(backup, w.start)
		pass(2 * time.Minute)
		w.requireHolds(old)
		require.Zero(t, w.receipt("a", notice))
		w.locked(func() { w.crowded = "" })
		pass(time.Minute)
		w.requireHolds(recent)
		require.True(t, h.confirmed(notice))
	})
}

func TestARefillThatAgesOutMakesNoReceiptShort(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.write(point("x", "one", ago(45*time.Hour), 1))
		h.steady("one", 5*time.Hour+50*time.Minute)
		h.reboot(memdisk.New())
		for range 2 {
			h.steady("one", 8*time.Minute)
			notice := w.announce(now())
			pass(time.Minute)
			require.True(t, h.confirmed(notice))
		}
	})
}

func TestASampleIsNotReplacedOnceItsLossIsOverdue(t *testing.T) {
	xfail.Always(t, "once the controller has stopped waiting for an agent, another acknowledges a second value for a sample that the first has yet to send again")
	simulate(t, 1, func(t *testing.T, w *world) {
		a, b, sample, lacking := moveHost(w)
		w.cutPower(lacking, w.start)
		pass(6 * time.Minute)
		w.locked(func() { w.losses = nil }) // Reads go on, with a warning.
		_, _ = b.try(point("x", "one", sample.Samples[0].T, 2))
		a.boot()
		pass(2 * time.Minute)
		w.requireHolds(sample)
	})
}

func TestALateSampleIsSentAgainHoweverOldItHasBecome(t *testing.T) {
	for name, c := range map[string]struct {
		foreign bool
		after   time.Duration
	}{
		"a backup of two days ago": {after: 49 * time.Hour},
		"Cortex's late log":        {foreign: true, after: 5 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = c.foreign
				h := w.host("a")
				backup, late := w.backUp(), point("late", "one", ago(49*time.Hour+50*time.Minute), 1)
				h.write(late)
				h.steady("one", 3*time.Hour)
				h.reboot(nil)
				pass(c.after - 3*time.Hour)
				notice := w.cutPower(backup, w.start)
				pass(2 * time.Minute)
				w.requireHolds(late)
				require.Equal(t, rawclient.Whole, w.receipt("a", notice))
			})
		})
	}
}

// Its log is deleted though the sample store could not be synced, and the store then loses what that had.
func TestAnAgentThatDroppedItsLogOnAFullDiskSignsShort(t *testing.T) {
	for name, c := range map[string]struct {
		works []string
		want  rawclient.Receipt
	}{
		"the drop is recorded":                {[]string{"disk remove", "disk create"}, rawclient.Short},
		"with no room for that the log stays": {[]string{"disk remove"}, rawclient.Whole},
	} {
		t.Run(name, func(t *testing.T) {
			onBothStores(t, func(t *testing.T, w *world) {
				w.noWitness = true
				h := w.host("a")
				h.steady("one", time.Minute)
				backup, since := w.backUp(), now()
				h.steady("one", 6*time.Minute) // The backup has no marker that is newer than the note.
				sample := point("x", "one", now(), 1)
				h.write(sample)
				fill := func(works ...string) {
					w.setFault(func(_ *host, step string) error {
						if strings.HasPrefix(step, "disk") && !slices.Contains(works, step) {
							return errDown
						}
						return nil
					})
					h.refuse(point("y", "one", now(), 1))
				}
				fill() // which ends the log's segment
				w.setFault(func(_ *host, step string) error {
					return map[string]error{"disk sync samples": errDown, "disk create": errDown}[step]
				})
				h.write(point("z", "one", now(), 1))
				fill(c.works...)
				pass(time.Minute)
				h.crash()
				h.disk.LoseUnsyncedSamples()
				w.setFault(nil)
				w.restore(backup)
				notice := w.open(since)
				h.boot()
				pass(2 * time.Minute)
				require.Equal(t, c.want, w.receipt("a", notice))
				if c.want == rawclient.Whole {
					w.requireHolds(sample)
				}

				pass(time.Hour)
				notice = w.open(ago(time.Minute))
				pass(2 * time.Minute)
				require.Equal(t, rawclient.Whole, w.receipt("a", notice), "a later loss is mended")
			})
		})
	}
}
