package export

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAnOrderedReceiverThatBrieflyRefusesEverySampleLosesNoBacklog(t *testing.T) {
	inScene(t, func(s *scene) {
		r := &moody{bad: hasLabel("bad"), ordered: true, outageAt: 1, outageFor: 40 * time.Second, takesEmpty: true}
		s.sendTo(r)
		written := many(100, 5*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(20 * time.Minute)
		r.requireArrived(s, written)
	})
}

func isProbe(name labels.Labels) bool { return name.Get(model.MetricNameLabel) == probeName }

// exchange is a request and its outcome.
type exchange struct {
	at      time.Time
	samples []sampleKey
	taken   bool
}

func (e exchange) isProbe() bool {
	return len(e.samples) == 1 && strings.Contains(e.samples[0].series, probeName)
}

// gateway stands before a receiver, and records the requests that have samples. It refuses those with the numbers from
// down up to mended, so that an outage can begin and end between any two. It answers probes with probeStatus, if that is set.
type gateway struct {
	to           http.RoundTripper
	down, mended int
	probeStatus  int

	mu        sync.Mutex
	exchanges []*exchange
}

func (g *gateway) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	all, err := remotewrite.Decode(body)
	if err != nil || len(all) == 0 {
		return g.to.RoundTrip(request)
	}
	e := &exchange{at: time.Now()}
	for _, one := range all {
		for _, sample := range one.Samples {
			e.samples = append(e.samples, sampleKey{one.Labels.String(), sample.T})
		}
	}
	g.mu.Lock()
	number := len(g.exchanges)
	g.exchanges = append(g.exchanges, e)
	g.mu.Unlock()
	refusal := httptest.NewRecorder()
	switch {
	case g.down <= number && number < g.mended:
		refusal.WriteHeader(http.StatusBadRequest)
	case e.isProbe() && g.probeStatus != 0:
		refusal.WriteHeader(g.probeStatus)
	default:
		response, err := g.to.RoundTrip(request)
		e.taken = err == nil && response.StatusCode == http.StatusOK
		return response, err
	}
	time.Sleep(10 * time.Millisecond)
	return refusal.Result(), nil
}

func (g *gateway) isMended() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.exchanges) > g.mended
}

// unluckyStep returns the scout's sample, if the outage ended between that and the probe which guarded it. No export can avoid
// that case. A receiver that takes no probes has no sure guard, so there the outage may have ended anywhere in the scout's try.
func (g *gateway) unluckyStep() (sampleKey, bool) {
	after := slices.IndexFunc(g.exchanges[g.mended:], func(e *exchange) bool { return e.taken })
	if after < 0 || after > 0 && g.probeStatus == 0 {
		return sampleKey{}, false
	}
	guard, step := g.exchanges[g.mended+after-1], g.exchanges[g.mended+after]
	wasStuck := step.at.Sub(g.exchanges[g.down].at) >= pause
	inOneTry := step.at.Sub(g.exchanges[g.mended-1].at) < pause
	return step.samples[0], wasStuck && inOneTry && guard.isProbe() && len(step.samples) == 1
}

// sendThrough stops the export, and gives it a receiver behind a gateway.
func (s *scene) sendThrough(g *gateway, r *moody) {
	s.sendTo(r)
	g.to = r
	s.export.HTTP = &http.Client{Transport: g}
}

func TestAnOutageOfAnOrderedReceiverCostsNoSoundSample(t *testing.T) {
	seeds := 20
	if longtest.Wanted() {
		seeds = 100
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inScene(t, func(s *scene) { playOutage(s, rand.New(rand.NewPCG(seed, 231))) })
		})
	}
}

func playOutage(s *scene, random *rand.Rand) {
	var written []series.Series
	age := time.Duration(5+random.IntN(1<<random.IntN(9))) * time.Minute
	for n := range 1 + random.IntN(8) {
		written = append(written, eachMinute(age, 0, "host", fmt.Sprint(random.IntN(3)), "n", fmt.Sprint(n)))
	}
	bad, share := map[sampleKey]bool{}, float64(random.IntN(3))/10
	for _, one := range written {
		for _, sample := range one.Samples {
			bad[sampleKey{one.Labels.String(), sample.T}] = random.Float64() < share
		}
	}
	r := &moody{ordered: true, keeps: keeping(random.IntN(4)), bad: func(name labels.Labels, t int64) bool { return bad[sampleKey{name.String(), t}] }}
	g := &gateway{down: random.IntN(1 << random.IntN(6)), probeStatus: []int{0, 0, http.StatusBadRequest, http.StatusForbidden}[random.IntN(4)]}
	g.mended = g.down + 1 + random.IntN(1<<random.IntN(9))
	s.requireOnlyUnluckyLoss(g, r, written)
}

// requireOnlyUnluckyLoss exports a backlog, and checks that each sound sample arrives unless an unlucky step has spoiled it.
// It returns the number of those.
func (s *scene) requireOnlyUnluckyLoss(g *gateway, r *moody, written []series.Series) (lost int) {
	s.sendThrough(g, r)
	s.raw.Write(written...)
	s.start()
	var missing []sampleKey
	for deadline := time.Now().Add(3 * time.Hour); time.Now().Before(deadline); {
		s.beat(time.Minute)
		missing = r.missing(written)
		if g.isMended() && (len(missing) == 0 || r.hasBeatSince(time.Now().Add(-time.Minute)) && s.holdsNothing()) {
			break
		}
	}
	s.stop()
	s.stop = func() {}
	step, unlucky := g.unluckyStep()
	// Each probe that follows the step is a millisecond later.
	tooOld := step.t + int64(len(g.exchanges)) - receiverWindow.Milliseconds()
	for _, key := range missing {
		spoiled := key.t < tooOld || key.series == step.series && key.t < step.t
		require.True(s, unlucky && spoiled, "%v is missing after an outage from request %d to %d", key, g.down, g.mended)
	}
	return len(missing)
}

// missing returns the sound samples that the receiver lacks.
func (r *moody) missing(written []series.Series) (keys []sampleKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, one := range written {
		name := one.Labels.String()
		for _, sample := range one.Samples {
			if key := (sampleKey{name, sample.T}); r.stored[key] == 0 && !r.bad(one.Labels, sample.T) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (r *moody) hasBeatSince(t time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last[samplesOf(0, 0, "host", "beat").Labels.String()] >= t.UnixMilli()
}

func (s *scene) holdsNothing() bool {
	held := newOutbox(nil, s.export.Held)
	require.NoError(s, held.load())
	return len(held.suspects) == 0
}

func TestAnOutageThatEndsAtAnyRequestCostsOnlyWhatAStepSpoilsAndThatIsLogged(t *testing.T) {
	requests := 40
	if longtest.Wanted() {
		requests = 400 // That takes in all three kinds of the scout's steps.
	}
	for mended := 1; mended <= requests; mended++ {
		t.Run(fmt.Sprint(mended), func(t *testing.T) {
			t.Parallel()
			inScene(t, func(s *scene) {
				var log bytes.Buffer
				s.stop()
				s.stop = func() {}
				s.export.Log = slog.New(slog.NewTextHandler(&log, nil))
				written := append(many(1, 3*time.Hour, 170*time.Minute, "host", "gone"), many(1, 3*time.Hour, 0, "host", "h")...)
				lost := s.requireOnlyUnluckyLoss(&gateway{mended: mended}, &moody{ordered: true, bad: hasLabel("bad")}, written)
				logged := 0
				for _, match := range regexp.MustCompile(`at_most=(\d+)`).FindAllStringSubmatch(log.String(), -1) {
					count, _ := strconv.Atoi(match[1])
					logged += count
				}
				require.GreaterOrEqual(s, logged, lost, "the log counts lost beats too")
				require.Equal(s, lost > 0, logged > 0)
			})
		})
	}
}

func TestAnOrderedReceiverThatFindsHoursTooOldGetsAllTheRest(t *testing.T) {
	inScene(t, func(s *scene) {
		oldest := time.Now().Add(-50 * time.Minute).UnixMilli()
		r := &moody{ordered: true, bad: func(_ labels.Labels, t int64) bool { return t < oldest }}
		s.sendTo(r)
		written := many(5, 4*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(2 * time.Minute)
		r.requireArrived(s, written)
	})
}

func TestAReceiverThatTakesNoProbesStillGetsPastHoursThatAreTooOld(t *testing.T) {
	inScene(t, func(s *scene) {
		oldest := time.Now().Add(-50 * time.Minute).UnixMilli()
		r := &moody{bad: func(name labels.Labels, t int64) bool { return t < oldest || isProbe(name) }}
		s.sendTo(r)
		written := many(5, 4*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(7 * time.Minute)
		r.requireArrived(s, written)
	})
}

// A bare probe would be taken meanwhile, and every real sample given up.
func TestALimitThatRefusesAllRealLabelsRefusesTheProbeToo(t *testing.T) {
	inScene(t, func(s *scene) {
		relents := time.Now().Add(3 * time.Minute)
		r := &moody{ordered: true, bad: func(name labels.Labels, _ int64) bool { return name.Has("host") && time.Now().Before(relents) }}
		s.sendTo(r)
		written := many(5, 20*time.Minute, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(4 * time.Minute)
		require.Empty(s, r.requireArrived(s, written))
	})
}

// The hours that are too old use the allowance up, so the series are in streaks of different lengths when they reach those that are not.
func TestStreaksThatReachTheEndOfWhatIsTooOldLoseNothingAfterIt(t *testing.T) {
	inScene(t, func(s *scene) {
		oldest := time.Now().Add(-57 * time.Minute).UnixMilli()
		r := &moody{ordered: true, bad: func(_ labels.Labels, t int64) bool { return t < oldest }}
		s.sendTo(r)
		written := many(100, 5*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(3 * time.Minute)
		r.requireArrived(s, written)
	})
}
