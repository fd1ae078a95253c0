package export

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// keeping is what a receiver stores of a request that it refuses.
type keeping int

const (
	keepsNothing keeping = iota
	keepsOtherEntries
	keepsOtherSamples
	keepsUpToTheFirstBadEntry
)

type sampleKey struct {
	series string
	t      int64
}

// moody is a receiver whose habits a test chooses. Its refusals have the words of every real one, whatever their cause.
type moody struct {
	bad   func(name labels.Labels, t int64) bool
	keeps keeping
	// ordered refuses what is older than its series' newest sample, or an hour older than the newest of all.
	ordered      bool
	refusesEmpty bool
	maxSamples   int
	delay        time.Duration
	// An outage begins at the request of that number, and refuses everything. With takesEmpty it spares requests without samples.
	outageAt   int
	outageFor  time.Duration
	takesEmpty bool

	mu         sync.Mutex
	outageEnds time.Time
	requests   int
	newest     int64
	last       map[string]int64
	stored     map[sampleKey]int
}

func (r *moody) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	plain, _ := snappy.Decode(nil, body)
	var write prompb.WriteRequest
	_ = write.Unmarshal(plain)
	response := httptest.NewRecorder()
	if !r.take(write.Timeseries) {
		http.Error(response, `user=1: out of bounds, too old for metric "m" (err-mimir-sample)`, http.StatusBadRequest)
	}
	time.Sleep(10*time.Millisecond + r.delay)
	return response.Result(), nil
}

func (r *moody) take(entries []prompb.TimeSeries) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests++
	if r.requests == r.outageAt {
		r.outageEnds = time.Now().Add(r.outageFor)
	}
	down := time.Now().Before(r.outageEnds)
	if len(entries) == 0 {
		return !r.refusesEmpty && (!down || r.takesEmpty)
	}
	all, kept := r.judge(entries)
	if down || r.maxSamples > 0 && len(all) > r.maxSamples || r.keeps == keepsNothing && len(kept) < len(all) {
		kept = nil
	}
	for _, key := range kept {
		r.stored[key]++
		r.last[key.series] = max(r.last[key.series], key.t)
		r.newest = max(r.newest, key.t)
	}
	return len(kept) == len(all)
}

func (r *moody) judge(entries []prompb.TimeSeries) (all, kept []sampleKey) {
	for _, entry := range entries {
		name := entry.ToLabels(&labels.ScratchBuilder{}, nil)
		text := name.String()
		spoiled := r.keeps == keepsUpToTheFirstBadEntry && len(kept) < len(all)
		var good []sampleKey
		for _, s := range entry.Samples {
			key := sampleKey{text, s.Timestamp}
			all = append(all, key)
			late := r.ordered && (key.t < r.last[text] || key.t < r.newest-time.Hour.Milliseconds())
			if !late && !r.bad(name, key.t) {
				good = append(good, key)
			}
		}
		if !spoiled && (len(good) == len(entry.Samples) || r.keeps == keepsOtherSamples) {
			kept = append(kept, good...)
		}
	}
	return all, kept
}

func (r *moody) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.requests
}

// sendTo stops the export, and gives it another receiver.
func (s *scene) sendTo(r *moody) {
	s.stop()
	r.last, r.stored = map[string]int64{}, map[sampleKey]int{}
	s.export.HTTP = &http.Client{Transport: r}
}

// beat writes a sound sample every 15 s for a time.
func (s *scene) beat(length time.Duration) {
	for range length / (15 * time.Second) {
		time.Sleep(15 * time.Second)
		s.raw.Write(samplesOf(1, 0, "host", "beat"))
	}
}

// requireArrived checks that the receiver has each sample that it does not find bad. It returns the others.
func (r *moody) requireArrived(t require.TestingT, written []series.Series) (bad []sampleKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, one := range written {
		for _, sample := range one.Samples {
			key := sampleKey{one.Labels.String(), sample.T}
			if r.bad(one.Labels, sample.T) {
				bad = append(bad, key)
			} else if r.stored[key] == 0 {
				require.Fail(t, "a sound sample is missing", "%v", key)
			}
		}
	}
	return bad
}

func hasLabel(label string) func(labels.Labels, int64) bool {
	return func(name labels.Labels, _ int64) bool { return name.Has(label) }
}

// many returns some series of one host, with a sample each minute.
func many(count int, from, to time.Duration, more ...string) (all []series.Series) {
	for n := range count {
		all = append(all, eachMinute(from, to, append([]string{"n", fmt.Sprint(n)}, more...)...))
	}
	return all
}

func TestAReceiverThatRefusesEverythingLosesNoBacklog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		takesEmpty bool
		series     int
		age        time.Duration
	}{{false, 300, 55 * time.Minute}, {true, 300, 55 * time.Minute}, {true, 100, 5 * time.Hour}} {
		inScene(t, func(s *scene) {
			r := &moody{bad: hasLabel("bad"), outageAt: 1, outageFor: 20 * time.Minute, takesEmpty: c.takesEmpty}
			s.sendTo(r)
			written := many(c.series, c.age, 0, "host", "h")
			s.raw.Write(written...)
			s.start()
			s.beat(23 * time.Minute)
			r.requireArrived(s, written)
		})
	}
}

func TestASearchHoldsUpNoOtherSeries(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		r := &moody{bad: hasLabel("bad")}
		s.sendTo(r)
		sound := many(1, time.Minute, 0, "host", "other")
		s.raw.Write(append(many(200, 20*time.Minute, 10*time.Minute, "host", "h", "bad", "1"), sound...)...)
		s.start()
		time.Sleep(time.Second)
		r.requireArrived(s, sound)
	})
}

func TestASearchGetsAheadWithASlowReceiver(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		s.to.delay.Store(int64(3 * time.Second))
		s.stop()
		s.raw.Write(samplesOf(1, 0, "host", "h", "bad", "1"))
		s.write(many(200, time.Minute, 0, "host", "h")...)
		s.start()
		time.Sleep(2 * time.Minute)
		s.check()
	})
}

func TestALastingRefusalCostsFewRequestsAndEndsWhenTheReceiverRelents(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	inScene(t, func(s *scene) {
		relents := time.Now().Add(20 * time.Minute).UnixMilli()
		r := &moody{bad: func(name labels.Labels, t int64) bool { return name.Has("bad") || name.Has("dotted") && t < relents }}
		s.sendTo(r)
		s.start()
		var written []series.Series
		scrape := func(times int) {
			for range times {
				time.Sleep(15 * time.Second)
				all := slices.Concat(
					many(1000, time.Millisecond, 0, "host", "h", "dotted", "1"),
					many(1, time.Millisecond, 0, "host", "h", "bad", "1"), many(10, time.Millisecond, 0, "host", "h"),
				)
				written = append(written, all...)
				s.raw.Write(all...)
			}
		}
		scrape(40)
		before := r.count()
		scrape(40)
		require.Less(s, r.count()-before, 2*5*1000, "the budget")
		scrape(4)
		s.beat(maxLead + time.Minute) // The budget is spent, so the series wait until their refused samples are this old.
		r.requireArrived(s, slices.DeleteFunc(written, func(one series.Series) bool { return one.Labels.Has("dotted") && one.Samples[0].T < relents }))
	})
}

// Others have fed the receiver meanwhile, so it takes nothing for hours of the backlog. That looks like an outage.
func TestABacklogThatIsTooOldWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		oldest := time.Now().Add(-time.Hour)
		r := &moody{ordered: true, bad: func(_ labels.Labels, t int64) bool { return t < oldest.UnixMilli() }}
		s.sendTo(r)
		var log, metrics bytes.Buffer
		s.export.Log = slog.New(slog.NewTextHandler(&log, nil))
		s.export.Publish = func(text []byte) error { metrics = *bytes.NewBuffer(text); return nil }
		written := many(100, 10*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(7 * time.Minute)
		s.stop()
		require.Empty(s, r.stored)
		require.Contains(s, log.String(), `reason=refused debts=100 from=1999-12-31T14:01:00Z`)
		require.Contains(s, log.String(), `err-mimir-sample`)
		require.Contains(s, log.String(), "give those up with --give-up-before")
		require.Contains(s, metrics.String(), "terrace_export_debts{reason=\"refused\"} 100\n")
		require.Contains(s, metrics.String(), "terrace_export_waiting 1\n")

		s.export.GiveUp = []Waiver{{Before: oldest}}
		s.start()
		s.beat(time.Minute)
		r.requireArrived(s, written)
		require.Less(s, r.count(), 54_000, "the number of samples that are too old")
		s.stop()
		require.Contains(s, log.String(), "Gave up owed samples")
		require.Contains(s, metrics.String(), "terrace_export_debts{reason=\"refused\"} 0\n")
		s.start()
	})
}

func TestAWaiverWithASelectorLeavesOtherDebts(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		r := &moody{bad: hasLabel("bad")}
		s.sendTo(r)
		kept := many(2, 10*time.Minute, 0, "host", "h", "bad", "kept")
		s.raw.Write(append(many(2, 10*time.Minute, 0, "host", "h", "bad", "waived"), kept...)...)
		waiver, err := ParseWaiver(time.Now().Format(time.RFC3339) + ` {bad="waived"}`)
		require.NoError(s, err)
		s.export.GiveUp = []Waiver{waiver}
		s.start()
		s.beat(time.Minute)
		s.stop()
		r.bad = hasLabel("none")
		s.start()
		s.beat(time.Minute)
		r.requireArrived(s, kept)
		for key := range r.stored {
			require.NotContains(s, key.series, "waived")
		}
	})
}

func TestWhatIsNoWaiverIsRefused(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"", "1h", "2001-01-01", "2999-01-01T00:00:00Z", "2001-01-01T00:00:00Z {}", `{job="a"}`} {
		_, err := ParseWaiver(text)
		require.Error(t, err, text)
	}
}

func TestOldSamplesGoBehindLiveOnesAndArriveOnceTheyAreTaken(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		r := &moody{ordered: true, bad: hasLabel("bad"), delay: 100 * time.Millisecond}
		s.sendTo(r)
		s.start()
		s.beat(time.Minute)
		history, live := many(10, 48*time.Hour, 2*time.Hour, "host", "h"), many(10, time.Minute, 0, "host", "h")
		s.raw.Write(history...)
		s.raw.Write(live...)
		time.Sleep(oldFirstFor + 2*pause)
		r.requireArrived(s, live)
		s.beat(5 * time.Minute)
		require.Less(s, r.count(), 1500)
		r.mu.Lock()
		r.ordered = false
		r.mu.Unlock()
		s.beat(maxRetryPause)
		r.requireArrived(s, history)
	})
}

func TestAFullBookLosesNothing(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		relents := time.Now().Add(20 * time.Minute)
		r := &moody{bad: func(name labels.Labels, _ int64) bool { return name.Has("bad") && time.Now().Before(relents) }}
		s.sendTo(r)
		s.export.maxSeries = 20
		s.start()
		var written []series.Series
		for host := range 25 {
			written = append(written, many(3, time.Minute, 0, "host", fmt.Sprint(host), "bad", "1")...)
			s.raw.Write(written[3*host:]...)
			s.beat(time.Minute)
			owed := newBook(newReceiver("", nil, nil), 0)
			require.NoError(s, owed.load(s.export.State))
			require.Less(s, owed.series.Load(), int64(20+3*visitsAtOnce))
		}
		s.beat(maxRetryPause)
		r.requireArrived(s, written)
	})
}

func TestSeriesThatChurnAndAreRefusedHoldUpNoOther(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		r := &moody{bad: hasLabel("bad")}
		s.sendTo(r)
		s.start()
		for turn := range 4 {
			sound := many(20, time.Millisecond, 0, "host", "h")
			if turn >= 2 {
				begun := labels.FromStrings("__name__", "new", "host", "h")
				sound = append(sound, series.Series{Labels: begun, Samples: sound[0].Samples})
			}
			s.raw.Write(append(many(1500*min(turn, 1), time.Millisecond, 0, "host", "h", "bad", fmt.Sprint(turn)), sound...)...)
			time.Sleep(2 * pause)
			r.requireArrived(s, sound)
		}
	})
}

func TestAFullBookHoldsUpNoOtherHostForLong(t *testing.T) {
	t.Parallel()
	for _, wereTaken := range []bool{false, true} {
		inScene(t, func(s *scene) {
			turns := time.Now().Add(time.Minute).UnixMilli()
			r := &moody{bad: func(name labels.Labels, t int64) bool { return name.Has("bad") && t >= turns }}
			s.sendTo(r)
			s.export.maxSeries = 20
			s.start()
			if wereTaken {
				s.raw.Write(many(100, time.Millisecond, 0, "host", "h", "bad", "1")...)
			}
			time.Sleep(2 * time.Minute)
			for range 5 {
				s.raw.Write(many(100, time.Millisecond, 0, "host", "h", "bad", "1")...)
				time.Sleep(2 * pause)
				sound := many(1, time.Millisecond, 0, "host", "other")
				s.raw.Write(sound...)
				time.Sleep(time.Minute)
				r.requireArrived(s, sound)
			}
		})
	}
}

func TestAReceiverThatAnswers202ForAllGetsEachReplicaOnce(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		s.stop()
		s.export.HTTP = &http.Client{Transport: accepting{s.to}}
		one := samplesOf(3, 0, "host", "h", replica.ShownLabel, "b")
		s.want[one.Labels.String()] = 3
		one.Labels = replica.Scheme{Replica: []string{replica.ShownLabel}}.Stored(one.Labels)
		s.raw.Write(one)
		s.start()
		s.check()
	})
}

// accepting turns each 200 into a 202.
type accepting struct{ http.RoundTripper }

func (a accepting) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := a.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		response.StatusCode = http.StatusAccepted
	}
	return response, err
}

func TestTheSamplesThatTheLastReleaseHeldAreSent(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		// The ledger and the cursors pass the samples, as that release's do.
		written := many(3, 10*time.Minute, 0, "host", "h")
		s.write(written...)
		s.check()
		r := &moody{bad: hasLabel("host")}
		s.sendTo(r)
		held := statefile.In[[]byte]{Dir: s.export.State, Name: heldFile}
		require.NoError(s, held.Save(remotewrite.Encode(written)))
		s.start()
		time.Sleep(time.Minute)
		s.cutPower()
		_, err := held.Load()
		require.ErrorIs(s, err, statefile.ErrDamaged, "that release refuses to start while there are debts")

		r.bad = hasLabel("none")
		s.start()
		time.Sleep(time.Minute)
		r.requireArrived(s, written)
		_, err = s.export.State.Open(heldFile)
		require.ErrorIs(s, err, fs.ErrNotExist)
	})
}

func TestPointsAreSentAsDraftsIfTheReceiverTurnsOutToTakeThem(t *testing.T) {
	t.Parallel()
	inScene(t, func(s *scene) {
		s.stop()
		s.export.HTTP = &http.Client{Transport: &counter{status: http.StatusBadRequest}}
		s.export.HoldRecorded = 0
		s.start()
		newRecorder(s.raw, 0).run(2*time.Minute, 2)
		s.stop()
		other := storetest.Start(s.T, store.Config{})
		s.export.HTTP = &http.Client{Transport: agentOf(other)}
		s.start()
		time.Sleep(time.Minute)
		require.Equal(s, linesIn(s.T, replica.View(s.raw.Admin())), linesIn(s.T, replica.View(other.Admin())))
	})
}
