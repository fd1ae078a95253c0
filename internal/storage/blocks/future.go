package blocks

import (
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// future is sync.OnceValues, but turns a panic into an error. Other callers wait on a channel, since time stands
// still under testing/synctest while any goroutine waits for a mutex.
func future[T any](work func() (T, error)) func() (T, error) {
	var begun atomic.Bool
	var result T
	var failure error
	done := make(chan struct{})
	return func() (T, error) {
		first := begun.CompareAndSwap(false, true)
		if first {
			failure = guard.Run(func() (err error) {
				result, err = work()
				return err
			})
			close(done)
		}
		<-done
		return result, failure
	}
}
