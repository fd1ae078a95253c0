package agent_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// owed answers as the controller does: each other member that has claimed a source owes it until its receipt is there.
func (l *life) owed(ctx context.Context, r controlapi.OwedRequest) (reply controlapi.OwedReply, _ error) {
	w := l.host.world
	w.locked(func() {
		reply.Losses, reply.Unchecked = int64(len(w.losses)), w.down["raw"]
		for _, source := range r.Sources {
			if e := w.sources[source]; e != nil && slices.ContainsFunc(e.Claims, func(c plan.Claim) bool {
				return c.Member != r.Member && slices.ContainsFunc(w.losses, func(n rawclient.Notice) bool {
					confirmed, _ := n.Confirmed(ctx, w.raw, c.Member)
					return !confirmed
				})
			}) {
				reply.Owed = append(reply.Owed, source)
			}
		}
	})
	return reply, l.step("controller", "owed")
}

func (l *life) Rings() int { return 1 }

func (l *life) Connected() (at time.Time) {
	l.host.locked(func() { at = l.host.restarted })
	return at
}

func (l *life) Machines(context.Context, int, bool) []rawclient.Machine {
	if at := l.Connected(); !at.IsZero() && l.host.foreign {
		return []rawclient.Machine{{Started: at.UnixMilli(), Uptime: time.Since(at)}}
	}
	return nil
}

// cutPower takes the store back to a copy, and has the controller find that out.
func (w *world) cutPower(backup *rawclient.Memory) rawclient.Notice {
	w.loseSamples(backup)
	n := w.announce(w.start)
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

func TestAConflictIsNotMissedWhileAnotherAgentOwesTheSample(t *testing.T) {
	for _, name := range []string{"foreign", "embedded", "without a controller"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = name != "embedded"
				a, b, sample, lacking := moveHost(w)
				b.write(point("x", "two", now(), 1))
				w.setDown("controller", name == "without a controller")
				b.write(point("y", "one", now()+1, 1))
				pass(time.Minute)
				notice := w.cutPower(lacking)
				other := point("x", "one", sample.Samples[0].T, 2)
				b.refuse(other)
				b.write(point("x", "two", ago(time.Hour), 1)) // A source with one writer does not wait.
				w.setDown("controller", true)
				b.refuse(other)

				w.setDown("controller", false)
				a.boot()
				pass(2 * time.Minute)
				require.True(t, a.confirmed(notice))
				refusals, err := b.try(other)
				require.NoError(t, err)
				require.Len(t, refusals, 1)
				w.requireHolds(sample)
			})
		})
	}
}

// Each has a batch in doubt that conflicts with what the other owes, and needs its writer to send what it owes itself.
func TestTwoWritersWithBatchesInDoubtMendALoss(t *testing.T) {
	for _, crash := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			a, b := w.host("a"), w.host("b")
			lacking, at := w.backUp(), now()
			a.write(point("x", "one", at, 1))
			b.write(point("y", "one", at, 1))
			pass(2 * time.Minute)
			w.setFault(func(_ *host, step string) error {
				if step == "raw series" {
					w.setDown("raw", true)
					return errDown
				}
				return nil
			})
			fresh := point("z", "one", now(), 1)
			a.refuse(point("y", "one", at, 2), fresh)
			w.setDown("raw", false)
			b.refuse(point("x", "one", at, 2))
			w.setFault(nil)
			pass(20 * time.Second)
			if crash {
				a.reboot(nil)
			}
			notice := w.cutPower(lacking)
			w.setDown("raw", false)
			pass(3 * time.Minute)
			require.True(t, a.confirmed(notice) && b.confirmed(notice))
			w.requireHolds(point("x", "one", at, 1))
			w.requireHolds(point("y", "one", at, 1))
			w.requireHolds(fresh)
			w.requireAllMarked()
		})
	}
}

func TestARefillDoesNotCopyWhatAnotherAgentOwes(t *testing.T) {
	for _, cut := range []string{"before", "during"} {
		t.Run(cut, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				a, b, _, lacking := moveHost(w)
				w.locked(func() { w.setClaim("host=one", "a", 0, now()) }) // b now answers for the host
				if cut == "before" {
					w.cutPower(lacking)
				} else {
					w.setFault(func(_ *host, step string) error {
						if step == "raw read" {
							w.setFault(nil)
							w.cutPower(lacking)
						}
						return nil
					})
				}
				request := b.request("one", now())
				b.requireNotReady(request)
				pass(2 * time.Minute)
				b.requireNotReady(request)

				w.locked(func() { w.sources["host=one"].Claims[0].Released = 0 })
				a.boot()
				pass(2 * time.Minute)
				b.requireLevel("one")
			})
		})
	}
}
