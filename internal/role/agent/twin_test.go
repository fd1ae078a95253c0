package agent

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// Its URL leads the copy to itself, and the controller to its original.
func TestACopyTakesNoWritesWhileTheControllerReachesItsOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTwinCheck("a", "http://a", nil, nil)
		close(c.checked)
		var there atomic.Pointer[controlapi.Process]
		c.whois = func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error) {
			if found := there.Load(); found != nil {
				return *found, nil
			}
			return controlapi.Process{}, errors.New("the controller is down")
		}
		c.unasked.Store(true)
		go c.askAfar(t.Context(), true, func() {})
		require.ErrorContains(t, c.err(), "check the controller")
		for _, step := range []struct {
			there   controlapi.Process
			refused bool
		}{{controlapi.Process{}, false}, {controlapi.Process{Agent: "a", Nonce: "original"}, true}, {controlapi.Process{}, true}, {*c.self.Load(), false}} {
			there.Store(&step.there)
			time.Sleep(2 * heardFor)
			require.Equal(t, step.refused, c.err() != nil, "%+v", step)
		}
	})
}

// A copy of the process's memory has its nonce too.
func TestASuspicionTellsACopyOfTheProcessFromItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTwinCheck("a", "http://a", nil, nil)
		close(c.checked)
		original := *c.self.Load()
		c.whois = func(context.Context, controlapi.WhoisRequest) (controlapi.Process, error) { return original, nil }
		a, background := &Agent{opts: Options{twins: c}, claims: &claims{}}, new(sync.WaitGroup)
		a.watchForTwin(t.Context(), background)
		t.Cleanup(background.Wait)
		require.NoError(t, c.err())
		c.suspect()
		synctest.Wait()
		require.ErrorContains(t, c.err(), "give each its own --advertise")
	})
}
