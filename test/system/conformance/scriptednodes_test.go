package conformance

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// scriptedNodes answers a script's queries on real raw nodes. It starts a new store whenever the script has loaded other samples.
//
// A store runs on the clock of testing/synctest, so that a busy machine cannot make a call time out. The suite starts
// subtests, which synctest forbids. So the store has a goroutine of its own, and each query is handed to that.
type scriptedNodes struct {
	t      *testing.T
	loaded []series.Series
	// calls is nil until the first store starts. ended is closed once the store of those calls has stopped.
	calls chan func(*rawNodes)
	ended chan struct{}
}

func newScriptedNodes(t *testing.T) *scriptedNodes {
	s := &scriptedNodes{t: t}
	t.Cleanup(s.stop)
	return s
}

// query answers from a store that has the samples of raw. Whatever the raw nodes cannot evaluate is read from raw itself.
func (s *scriptedNodes) query(raw storage.Queryable, req query.Request) (answer *query.Answer, err error) {
	if all := readAll(s.t, raw); s.calls == nil || !slices.EqualFunc(all, s.loaded, sameSeries) {
		s.stop()
		s.start(all)
	}
	answered := make(chan struct{})
	call := func(n *rawNodes) {
		defer close(answered)
		n.now = req.End
		answer, err = query.New(n, raw, query.Limits{}, nil).Query(n.t.Context(), req)
	}
	select {
	case s.calls <- call:
		<-answered
	case <-s.ended:
		s.t.Fatal("the store did not take the script's samples")
	}
	return answer, err
}

func (s *scriptedNodes) start(all []series.Series) {
	calls, ended := make(chan func(*rawNodes)), make(chan struct{})
	s.loaded, s.calls, s.ended = all, calls, ended
	go func() {
		defer close(ended)
		synctest.Test(s.t, func(t *testing.T) {
			n := newRawNodes(t)
			n.write(all...)
			for call := range calls {
				call(n)
			}
		})
	}()
}

func (s *scriptedNodes) stop() {
	if s.calls != nil {
		close(s.calls)
		<-s.ended
	}
}

func sameSeries(a, b series.Series) bool {
	return labels.Equal(a.Labels, b.Labels) && slices.EqualFunc(a.Samples, b.Samples, func(x, y series.Sample) bool { return x.T == y.T && x.Same(y) })
}
