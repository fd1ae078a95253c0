package agent_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

var errLost = errors.New("lost")

func (w *world) reads() int {
	return w.store.Net.Count(storeapi.ReadMethod) + w.store.Net.Count(storeapi.Headers.Name)
}

func TestASoleWriterAnswersWithNoCallToTheStore(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.write(run("one", ago(time.Hour), now()))
		m.steady("one", 10*time.Minute)
		m.write(run("one", ago(time.Hour), now())) // A repeat is a record too.
		request := m.request("one", now())
		reply, err := m.panes(request)
		require.NoError(t, err)
		newest := request.Sources[0].Newest
		require.Equal(t, []storeapi.Copy{{Source: "host=one", Whole: newest, Newest: newest}}, reply.Copies)
		require.Zero(t, w.reads())
		m.requireLevel("one")
		require.Zero(t, m.metric("samples_refilled_total"))
	})
}

func TestTheCopyHasJustWhatTheStoreKept(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		a, b, at := w.machine("a"), w.machine("b"), now()
		b.write(point("c", "one", at, 1, "__replica__", "x"))
		hinted := point("h", "one", at, 0)
		hinted.Samples[0].H = &histogram.FloatHistogram{
			CounterResetHint: histogram.CounterReset, Count: 1, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{1},
		}
		described := series.Series{Labels: point("c", "", 0, 0).Labels.MatchLabels(true, "__name__"), Metadata: metadata.Metadata{Help: "text"}}
		refusals, err := a.agent.Write(t.Context(), []series.Series{
			described,
			point("c", strings.Repeat("x", plan.MaxSourceBytes), at, 1),
			point("c", "one", at, 2, "__replica__", "x"),
			point("c", "one", at+time.Hour.Milliseconds()*200, 2, "__replica__", "z"),
			point("c", "one", at, 3, "__replica__", "y"),
			hinted,
		})
		require.NoError(t, err)
		kinds := map[int]series.RefusalKind{}
		for _, refusal := range refusals {
			kinds[refusal.Series] = refusal.Kind
		}
		require.Equal(t, map[int]series.RefusalKind{1: series.KindInvalid, 2: series.KindConflict, 3: series.KindAge}, kinds)
		require.Subset(t, w.stored("one"), w.dump(a.agent, "one", 0))
		require.Len(t, w.dump(a.agent, "one", 0), 3, "the histogram, and one replica's sample with its beat")
		families, err := w.store.Admin().Metadata(t.Context(), "c")
		require.NoError(t, err)
		require.Equal(t, "text", families["c"][0].Help)

		a.reboot(nil)
		require.Len(t, w.dump(a.agent, "one", 0), 3)
		a.requireLevel("one")
	})
}

func TestReceiptsInAnyOrderKeepTheCopyWhole(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		var calls atomic.Int64
		m.setIntercept(func(_ string, call func() error) error {
			err := call()
			time.Sleep(time.Duration(calls.Add(1)*7%30) * time.Millisecond)
			return err
		})
		var senders sync.WaitGroup
		var winners atomic.Int64
		for sender := range 30 {
			senders.Go(func() {
				refusals, err := m.agent.Write(t.Context(), []series.Series{point("c", "one", 1+ago(time.Minute), float64(sender)), point("c", "one", now(), 1, "n", fmt.Sprint(sender))})
				assert.NoError(t, err)
				winners.Add(int64(1 - len(refusals)))
			})
		}
		senders.Wait()
		require.EqualValues(t, 1, winners.Load())
		m.requireLevel("one")
		require.Zero(t, m.metric("samples_refilled_total"))
	})
}

func TestARequestWaitsForAReceiptThatIsOnItsWay(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", time.Minute)
		m.setIntercept(func(_ string, call func() error) error {
			defer time.Sleep(200 * time.Millisecond)
			return call()
		})
		go m.write(point("c", "one", ago(time.Minute), 7, "n", "late"))
		pass(50 * time.Millisecond)
		require.True(t, m.gives("one", now()))
		require.Zero(t, w.store.Net.Count(storeapi.Headers.Name))
	})
}

func TestABusyAgentDoesNotFetchItsOwnWrite(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", time.Minute)
		m.setIntercept(func(_ string, call func() error) error {
			m.setIntercept(nil)
			defer time.Sleep(4 * time.Second)
			return call()
		})
		go m.write(point("c", "one", ago(time.Minute), 7, "n", "late"))
		pass(50 * time.Millisecond)
		require.True(t, m.gives("one", now()))
		require.Zero(t, w.store.Net.Count(storeapi.Headers.Name))
	})
}

func TestAWriteWhoseReplyIsLostIsFetched(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", time.Minute)
		m.setIntercept(func(_ string, call func() error) error { return errors.Join(call(), errLost) })
		_, err := m.agent.Write(t.Context(), []series.Series{point("c", "one", ago(time.Hour), 7)})
		require.Error(t, err)
		m.setIntercept(nil)
		m.steady("one", time.Minute)
		require.True(t, m.gives("one", ago(time.Hour)))
		require.EqualValues(t, 1, m.metric("samples_refilled_total"))
	})
}

func TestAWriteWhoseCallerGivesUpIsNotAcknowledged(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", time.Minute)
		defer w.store.Pause()()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := m.agent.Write(ctx, []series.Series{point("c", "one", now()+1, 1)})
		require.ErrorContains(t, err, "retry")
	})
}

func TestWritesFailWhileTheStoreIsDownAndResumeWithIt(t *testing.T) {
	for logs, hangs := range map[int]bool{1: true, 2: false} {
		simulateWith(t, store.Config{Logs: logs}, func(t *testing.T, w *world) {
			m := w.machine("a")
			m.steady("one", time.Minute)
			resume := w.store.Up
			if hangs {
				resume = w.store.Pause()
			} else {
				w.store.Down()
			}
			began := time.Now()
			_, err := m.agent.Write(t.Context(), []series.Series{point("c", "one", now()+1, 1)})
			require.ErrorContains(t, err, "retry")
			require.Less(t, time.Since(began), 20*time.Second)
			pass(40 * time.Second)
			require.Error(t, m.agent.Ready())
			resume()
			pass(20 * time.Second)
			require.NoError(t, m.agent.Ready())
			m.steady("one", time.Minute)
			m.requireLevel("one")
			require.Zero(t, m.metric("samples_resent_total"), "a restart of the store loses nothing")
		})
	}
}

func TestAWriteWaitsLongerForItsRefusalOnlyIfTheBucketWasSlow(t *testing.T) {
	for pace, wait := range map[time.Duration]time.Duration{0: 15 * time.Second, 1400 * time.Millisecond: 22 * time.Second} {
		simulate(t, func(t *testing.T, w *world) {
			var delay atomic.Int64
			w.store.Down()
			w.store.Faults = func(buckettest.Request) buckettest.Fault {
				return buckettest.Fault{Before: time.Duration(delay.Load())}
			}
			w.store.Up()
			m := w.machine("a")
			delay.Store(int64(pace))
			m.steady("one", 2*time.Minute)

			delay.Store(int64(time.Minute))
			defer delay.Store(0)
			began := time.Now()
			_, err := m.agent.Write(t.Context(), []series.Series{point("c", "one", now()+1, 1)})
			require.ErrorContains(t, err, "retry")
			require.Equal(t, wait, time.Since(began).Truncate(time.Millisecond))
		})
	}
}

func TestALogThatFailsHoldsUpNoOther(t *testing.T) {
	simulateWith(t, store.Config{Logs: 2}, func(t *testing.T, w *world) {
		m, hosts := w.machine("a"), [2]string{}
		for i := 0; hosts[0] == "" || hosts[1] == ""; i++ {
			hosts[w.logOf(fmt.Sprint(i))] = fmt.Sprint(i)
		}
		var appends atomic.Int64
		m.setIntercept(func(method string, call func() error) error {
			if method == storeapi.Append.Name && appends.Add(1) == 1 {
				return errLost
			}
			return call()
		})
		both := []series.Series{point("c", hosts[0], now(), 1), point("c", hosts[1], now(), 1)}
		_, err := m.agent.Write(t.Context(), both)
		require.Error(t, err)
		for _, host := range hosts {
			require.Equal(t, w.stored(host), w.dump(m.agent, host, 0))
		}
		m.reboot(nil)
		m.write(both...)
		m.requireLevel(hosts[0])
		m.requireLevel(hosts[1])
		require.Zero(t, m.metric("samples_refilled_total"))
	})
}

func TestAFullDiskFailsWritesAndRecoversByItself(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", time.Minute)
		m.setDiskFault(func(operation string) error {
			if operation == "remove" {
				return nil
			}
			return syscall.ENOSPC
		})
		for range 5 {
			pass(scrape)
			_, err := m.agent.Write(t.Context(), []series.Series{point("c", "one", now(), 1)})
			require.ErrorIs(t, err, syscall.ENOSPC)
			m.gives("one", now())
		}
		require.Error(t, m.agent.Ready())
		files, err := m.disk.Mount(nil).List()
		require.NoError(t, err)
		require.LessOrEqual(t, len(files), 2)

		m.setDiskFault(nil)
		pass(5 * time.Second)
		require.NoError(t, m.agent.Ready())
		m.steady("one", 3*time.Minute)
		m.requireLevel("one")
	})
}

func TestTheWriteAheadLogStaysSmall(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		m.steady("one", time.Hour)
		files, err := m.disk.Mount(nil).List()
		require.NoError(t, err)
		require.LessOrEqual(t, len(files), 2)
	})
}

func TestAFloodOfSourcesIsStoredAndLeavesTheKnownOnesWithTheAgent(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a", func(m *machine) { m.folder, m.ceiling = t.TempDir(), 1<<20 })
		m.steady("one", time.Minute)
		var flood []series.Series
		for i := range 1000 {
			flood = append(flood, point("c", fmt.Sprint("flood", i), now(), 1))
		}
		m.write(append(flood, point("c", "one", now()+1, 1))...)
		require.Greater(t, m.metric("samples_uncopied_total"), 800.0)
		m.steady("one", time.Minute)
		m.requireLevel("one")
		require.Len(t, w.stored("flood999"), 1)
		request := m.request("flood999", now())
		for i := range 10 {
			request.Sources = append(request.Sources, m.request(fmt.Sprint("flood98", i), now()).Sources...)
		}
		reply, err := m.panes(request)
		require.NoError(t, err)
		require.NotEmpty(t, reply.Declined)
	})
}

func TestASourceWithMoreSeriesThanFitIsStoredAndDeclined(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a", func(m *machine) { m.folder, m.ceiling = t.TempDir(), 1<<20 })
		var flood []series.Series
		for i := range 8000 {
			flood = append(flood, point("c", "one", now(), 1, "n", fmt.Sprint(i)))
		}
		m.write(flood...)
		require.Len(t, w.stored("one"), 8000)
		pass(scrape)
		require.False(t, m.gives("one", now()))
		pass(scrape)
		reply, err := m.panes(m.request("one", now()))
		require.NoError(t, err)
		require.NotEmpty(t, reply.Declined)
	})
}

func TestTwoSeriesThatAreStoredAsOneLeaveNoRefusedSampleInTheCopy(t *testing.T) {
	for name, write := range map[string]func(*machine, []series.Series) ([]series.Refusal, error){
		"whole": func(m *machine, sent []series.Series) ([]series.Refusal, error) {
			return m.agent.Write(m.t.Context(), sent)
		},
		"in pieces": func(m *machine, sent []series.Series) ([]series.Refusal, error) {
			return m.agent.WritePieces(m.t.Context(), func(visit func([]series.Series) error) error { return errors.Join(visit(sent[:1]), visit(sent[1:])) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				m, at := w.machine("a"), ago(time.Hour)
				under := func(label string, samples ...series.Sample) series.Series {
					return series.Series{Labels: point("c", "one", 0, 0, label, "x").Labels, Samples: samples}
				}
				m.write(under("__replica__", series.Sample{T: at, F: 1}))
				tooNew := now() + 200*time.Hour.Milliseconds()
				refusals, err := write(m, []series.Series{
					under("__replica__", series.Sample{T: at + 1, F: 1}, series.Sample{T: at + 2, F: 1}),
					under("prometheus_replica", series.Sample{T: at, F: 9}, series.Sample{T: at + 1, F: 9}, series.Sample{T: at + 2, F: 1},
						series.Sample{T: at + 3, F: 2}, series.Sample{T: tooNew, F: 9}),
				})
				require.NoError(t, err)
				var refused []int64
				for _, refusal := range refusals {
					require.Equal(t, 1, refusal.Series)
					refused = append(refused, refusal.Times...)
				}
				require.ElementsMatch(t, []int64{at, at + 1, tooNew}, refused)
				m.write(under("__replica__", series.Sample{T: at + 4, F: 3}))
				require.Equal(t, w.stored("one"), w.dump(m.agent, "one", 0))
				m.reboot(nil)
				require.Equal(t, w.stored("one"), w.dump(m.agent, "one", 0))
			})
		})
	}
}
