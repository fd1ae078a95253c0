package samples

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoQuerierBeginsBetweenBatchesThatAreAddedTogether(t *testing.T) {
	s := &Store{closed: true}
	begun := make(chan struct{})
	err := s.Together(func() error {
		go func() {
			_, _ = s.Querier(0, 0)
			close(begun)
		}()
		select {
		case <-begun:
			return errors.New("a querier has begun")
		case <-time.After(50 * time.Millisecond):
			return nil
		}
	})
	require.NoError(t, err)
	<-begun
}
