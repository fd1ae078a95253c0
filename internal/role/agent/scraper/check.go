package scraper

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

// A scrape is checked against what is stored as it is sent (order.ahead). If later scrapes of its series have overtaken it
// in another lane, it would then seem to go back in time. So before any scrape may overtake, all that wait are checked,
// and the folder says how far that has come. No process checks those again.

// checkedPrefix begins the name of an empty file, which ends with the number of the first scrape that is not checked.
const checkedPrefix = "checked-"

// check takes the samples that go back in time out of the waiting scrapes. It returns the number of the first that it has not seen.
func (o *outbox) check(ctx context.Context) (end uint64, err error) {
	for _, scrape := range o.spool.from(o.walked) {
		err = o.checkOne(ctx, scrape)
		if err != nil {
			break
		}
		o.walked = scrape.number + 1
	}
	if o.walked > o.checked {
		o.checked = o.walked
		// A full disk must not stop the writes that would empty it.
		if failure := o.spool.markChecked(o.checked); failure != nil {
			o.complaints.Do(func() { o.log.Warn("could not record which waiting scrapes are in order", "err", failure) })
		}
	}
	return o.walked, err
}

func (o *outbox) checkOne(ctx context.Context, scrape spooled) error {
	body := o.spool.bodyOf(scrape)
	if body == nil {
		return nil // One that is damaged or gone is found when it is to be sent.
	}
	hold := o.opts.Account.Open(memory.Upkeep, func(error) {})
	defer hold.Close()
	var kept [][]byte
	allBehind := 0
	err := remotewrite.DecodeInPieces(memory.With(ctx, hold), body, func(piece []series.Series) error {
		if scrape.number < o.checked {
			o.order.pass(piece)
			return nil
		}
		piece, behind, err := o.order.ahead(ctx, scrape.process, piece, o.opts.Newest)
		if err != nil {
			return err
		}
		allBehind += behind
		kept = append(kept, remotewrite.Encode(piece))
		o.order.pass(piece)
		return nil
	})
	if errors.Is(err, memory.ErrTooLarge) {
		return nil // Nor can it be sent.
	}
	if err == nil && allBehind > 0 {
		o.behind.Add(float64(allBehind))
		o.spool.replace(scrape, remotewrite.Join(kept))
	}
	return err
}

// from returns the waiting scrapes from a number on.
func (s *spool) from(number uint64) []spooled {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.waiting[s.place(number):])
}

// bodyOf returns nil if a scrape cannot be read.
func (s *spool) bodyOf(scrape spooled) []byte {
	body, _ := s.read(scrape)
	return body
}

// replace gives a scrape a body that is no larger, if it still waits. Without room for its file it waits in memory.
func (s *spool) replace(scrape spooled, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.place(scrape.number)
	if i == len(s.waiting) || s.waiting[i].number != scrape.number {
		return
	}
	if w := &s.waiting[i]; w.body != nil {
		w.body = body
	} else if durable.Replace(s.path(*w), append(spoolPrefix(body), body...), 0o600) != nil {
		s.release(*w)
		w.body, w.synced, s.inMemory = body, false, s.inMemory+w.size
	}
}

// markChecked records durably that the scrapes before a number are checked. Only one goroutine calls it.
func (s *spool) markChecked(end uint64) error {
	path := func(number uint64) string { return filepath.Join(s.dir, checkedPrefix+strconv.FormatUint(number, 16)) }
	if os.Rename(path(s.checked), path(end)) != nil {
		if err := os.WriteFile(path(end), nil, 0o600); err != nil {
			return err
		}
	}
	s.checked = end
	return durable.Sync(s.dir)
}

// checkedBy returns the number in the name of such a file, or 0.
func checkedBy(name string) uint64 {
	digits, ok := strings.CutPrefix(name, checkedPrefix)
	if number, err := strconv.ParseUint(digits, 16, 64); ok && err == nil {
		return number
	}
	return 0
}
