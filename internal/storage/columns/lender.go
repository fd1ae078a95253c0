package columns

import (
	"sync"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// lender counts what the summaries of one generation hold beyond their own bytes.
type lender struct {
	mu   sync.Mutex
	lent int64
}

func borrowed(s *plan.Summary, bytes int64) int64 { return max(bytes-s.Reserved[plan.Engine].Bytes, 0) }

// settle records that s goes from one size to another, unless that is growth past its cap.
func (l *lender) settle(s *plan.Summary, from, to int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	others := l.lent - borrowed(s, from)
	if limit := s.Reserved[plan.Engine].Cap(others); limit > 0 && to > max(limit, from) {
		return summary.OverBytes(s, plan.Engine, limit)
	}
	l.lent = others + borrowed(s, to)
	return nil
}

// record is settle for a change that cannot be refused.
func (l *lender) record(s *plan.Summary, from, to int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lent += borrowed(s, to) - borrowed(s, from)
}
