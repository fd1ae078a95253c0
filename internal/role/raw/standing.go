package raw

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// standingWait is how long a request waits for the leader, and then the agents, to find that a start has lost nothing.
	standingWait = 20 * time.Second
	// directWait is how long a write without an agent waits for the leader. It covers an election.
	directWait = 10 * time.Second
	// callWait is how long after its start a store without a pulse waits for a leader to call. One looks every second.
	callWait = 3 * time.Second
)

// standing keeps the store's own APIs from passing a hole off as whole. The store cannot tell what a restore has taken,
// so after each start it waits to hear from the cluster's leader, if it has one.
type standing struct {
	store   storage.Queryable
	blocks  *ownBlocks
	started time.Time
	origin  durable.Origin
	follows int64
	direct  atomic.Int64
	// unwatched is set once the store is found to have no pulse with a verdict, until a leader calls.
	unwatched atomic.Bool
	// called is set once a controller has called, and expected once one has named another run, which a new store has not had.
	called, expected atomic.Bool
	// told is nil until the leader has checked this start.
	told atomic.Pointer[rawclient.Standing]
}

func (s *standing) serveStart(w http.ResponseWriter, _ *http.Request) {
	uptime := time.Since(s.started)
	oldest := s.blocks.count(uptime)
	if oldest > 0 {
		s.direct.Add(1)
	}
	_ = json.NewEncoder(w).Encode(rawclient.Start{Started: s.started.UnixMilli(), Uptime: uptime, Direct: s.direct.Load(), Oldest: oldest, Follows: s.follows, Origin: s.origin})
}

// countUnmarked counts the samples of a store that no cluster has written to as a direct write. It is called once the store is open.
// The count of the run that took them is gone, and blocks that were in place at the first start pass for the store's own.
func (s *standing) countUnmarked(ctx context.Context) error {
	q, err := s.store.Querier(-rawclient.EndOfTime, rawclient.EndOfTime)
	if err != nil {
		return err
	}
	defer q.Close()
	names, _, err := q.LabelValues(ctx, model.MetricNameLabel, nil)
	if len(names) > 0 && !slices.Contains(names, rawclient.MarkerName) {
		s.direct.Add(1)
	}
	return err
}

func (s *standing) serveStanding(w http.ResponseWriter, r *http.Request) {
	var told rawclient.Standing
	s.unwatched.Store(false)
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&told); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if told.Started == s.started.UnixMilli() {
		s.told.Store(&told)
		s.blocks.adopt(told.DirectKnown)
	} else if told.Started != 0 {
		s.expected.Store(true)
	}
	s.called.Store(true)
}

// announce holds writes without an agent until the catalog knows that there are some. Nobody could send them again after a restore,
// and only the catalog outlasts that, to have answers warn.
func (s *standing) announce(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for began := time.Now(); ; {
			s.direct.Add(1) // again and again, since the leader that saw it may be gone
			if s.mayTakeDirect(r.Context()) {
				break
			}
			if time.Since(began) > directWait || !await.Sleep(r.Context(), 20*time.Millisecond) {
				http.Error(w, "the raw store takes a write without an agent only once a controller knows of it, and agents have sent again any writes that it lost; retry, and check the controllers", http.StatusServiceUnavailable)
				return
			}
		}
		defer s.direct.Add(1)
		next.ServeHTTP(w, r)
	})
}

func (s *standing) mayTakeDirect(ctx context.Context) bool {
	if why, _ := s.doubt(ctx); why != "" { // A hole would hide a conflict.
		return false
	}
	told := s.told.Load()
	return told == nil || told.DirectKnown > 0 && time.Since(s.started) < told.DirectKnown+rawclient.DirectLease
}

func (s *standing) losses() []plan.Loss {
	if told := s.told.Load(); told != nil {
		return told.Losses
	}
	return nil
}

// doubt says why the store may have a hole, and whether that is likely to pass in seconds.
func (s *standing) doubt(ctx context.Context) (why string, brief bool) {
	if s.told.Load() == nil {
		if s.unwatched.Load() && !s.expected.Load() {
			return "", false
		}
		// A store that no leader watches, or only one of an earlier release, would wait for ever.
		verdict, err := rawclient.ReadVerdict(ctx, s.store, plan.Position(time.Now().UnixMilli()))
		if err == nil && !verdict.Given {
			if !s.called.Load() && time.Since(s.started) < callWait {
				return "the raw store has just started; retry", true
			} else if s.expected.Load() {
				return "the raw store lacks the data that the controllers know it by; check its disk and their log, and retry. If a controller was given its address by mistake, put that right and restart the store", true
			}
			s.unwatched.Store(true)
			return "", false
		} else if err != nil {
			return "the raw store cannot be read for now; retry: " + err.Error(), false
		}
		return "the raw store has restarted, and no controller has checked it for lost writes; retry, and check the controllers", true
	}
	open := slices.DeleteFunc(slices.Clone(s.losses()), func(l plan.Loss) bool { return l.State != plan.Open })
	if len(open) == 0 {
		return "", false
	}
	return "the raw store may have lost writes, and agents are sending them again; retry in a minute",
		!slices.ContainsFunc(open, func(l plan.Loss) bool { return !l.Unwatched })
}

// guard refuses users' reads while there is doubt. Nodes make the same check themselves, where they need it.
func (s *standing) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for began := time.Now(); r.UserAgent() != rawclient.UserAgent; {
			why, brief := s.doubt(r.Context())
			if why == "" {
				break
			}
			if !brief || time.Since(began) > standingWait || !await.Sleep(r.Context(), 100*time.Millisecond) {
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(http.StatusServiceUnavailable)
				_ = json.NewEncoder(w).Encode(map[string]string{"status": "error", "errorType": "unavailable", "error": why})
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// signed tells a client behind a proxy which run of the store has answered.
func (s *standing) signed(next http.Handler) http.Handler {
	run := s.started.UTC().Format(time.RFC3339Nano)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(rawclient.RunHeader, run)
		next.ServeHTTP(w, r)
	})
}

// vetRead refuses a user's Remote Read that reaches into a loss, since that protocol has no way to warn.
func (s *standing) vetRead(r *http.Request, from, to int64) error {
	if r.UserAgent() == rawclient.UserAgent || r.URL.Query().Get("despite_loss") == "true" {
		return nil
	}
	for _, l := range s.losses() {
		if l.Warns() && !l.Samples().Intersect(pane.Span{From: from, To: to}).Empty() {
			at := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
			return fmt.Errorf("the raw store may lack samples that it took between %s and %s, and Remote Read cannot warn of that; "+
				"to read what it has, add ?despite_loss=true to the URL", at(l.Arrived.From), at(l.Arrived.To))
		}
	}
	return nil
}

// stoppedFile has the start of the run that has stopped cleanly. A copy of a folder with it lacks nothing of that run.
func stoppedFile(dir string) statefile.File[int64] {
	return statefile.File[int64](filepath.Join(dir, "stopped"))
}
