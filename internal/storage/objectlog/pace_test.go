package objectlog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnePauseOfTheBucketIsNotItsSteadyPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(pace)
		requestsTake := func(delay time.Duration) {
			var requests sync.WaitGroup
			for range 4 {
				requests.Go(func() {
					assert.NoError(t, p.retry(t.Context(), 0, func(context.Context) error {
						time.Sleep(delay)
						return nil
					}))
				})
			}
			requests.Wait()
		}
		const quick, slow = time.Millisecond, 3 * time.Second
		requestsTake(quick)
		requestsTake(slow)
		assert.Equal(t, quick, p.steady())
		requestsTake(quick)
		assert.Equal(t, quick, p.steady())

		requestsTake(slow)
		requestsTake(slow)
		assert.Equal(t, slow, p.steady())
	})
}
