package export

import (
	"sync"
	"time"
)

// budget bounds the refusals that debts cost a receiver. It grows back with time, and by one for each request that is taken.
// It is safe for concurrent use.
type budget struct {
	most, perSecond float64

	mu   sync.Mutex
	left float64
	at   time.Time
}

func newBudget(most, perSecond float64) *budget {
	return &budget{most: most, perSecond: perSecond, left: most, at: time.Now()}
}

func (b *budget) charge(v verdict) {
	switch v {
	case taken:
		b.add(1)
	case refused:
		b.add(-1)
	}
}

func (b *budget) isSpent() bool { return b.add(0) < 1 }

func (b *budget) add(requests float64) (left float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.left = min(b.most, b.left+requests+now.Sub(b.at).Seconds()*b.perSecond)
	b.at = now
	return b.left
}
