package scraper

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	// spoolHeader begins each file. A CRC-32C of the body follows, and then the body.
	spoolHeader = "TRSC\x01"
	// diskBlock is what a file's size is rounded up to when it is counted.
	diskBlock = 4 << 10
	// diskReserve is the free space that the spool leaves. Without room for its log the agent could never empty the spool.
	diskReserve = 64 << 20
	// maxInMemory bounds the scrapes that the disk could not take.
	maxInMemory = 16 << 20
)

var errNoRoom = errors.New("the agent's disk is nearly full")

// lane names scrapes that must be stored in order. Those of another lane may overtake them if they are held up.
// It is 0 for targets whose series all have the agent as their source.
type lane uint64

// spool is a queue of scrapes, each in a file named for its place and lane. It is safe for concurrent use.
//
// A scrape is written at once, so it survives the end of the process. It is synced only if it has to wait:
// most are sent and deleted within milliseconds, and never reach the disk.
type spool struct {
	dir string
	// limit bounds the bytes on disk. The oldest scrapes give way.
	limit int64
	// lost is told of each scrape that leaves the queue unsent.
	lost func(cause error)
	// free returns the free bytes of the disk.
	free func() (uint64, error)
	// syncFile is durable.Sync, but for tests.
	syncFile func(path string) error
	// checked is the number that the folder has on record: see check.go.
	checked uint64

	mu               sync.Mutex
	waiting          []spooled
	next             uint64
	process          int
	onDisk, inMemory int64
	// reserve is diskReserve until the process ends.
	reserve int64
}

type spooled struct {
	number uint64
	lane   lane
	// process is the same only for scrapes that one process made. It is never 0.
	process int
	size    int64
	// body is set while the scrape is in no file.
	body   []byte
	synced bool
	// unreadableSince is zero unless the last read of its file failed.
	unreadableSince time.Time
}

// openSpool takes up the scrapes that an earlier process left. It leaves a gap in the numbers after them.
func openSpool(dir string, limit int64, lost func(error)) (*spool, error) {
	s := &spool{dir: dir, process: 1, reserve: diskReserve, limit: limit, lost: lost, syncFile: durable.Sync, free: func() (uint64, error) {
		var stat syscall.Statfs_t
		err := syscall.Statfs(dir, &stat)
		return stat.Bavail * uint64(stat.Bsize), err
	}}
	_ = os.MkdirAll(dir, 0o750) // A full disk must not keep the agent from starting. Each write tries again.
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		s.checked = max(s.checked, checkedBy(entry.Name()))
		digits, suffix, _ := strings.Cut(entry.Name(), "-")
		number, _ := strconv.ParseUint(digits, 16, 64) // The name is checked as a whole.
		in, _ := strconv.ParseUint(suffix, 16, 64)
		scrape := spooled{number: number, lane: lane(in)}
		if filepath.Join(dir, entry.Name()) != s.path(scrape) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		if number != s.next {
			s.process++
		}
		scrape.process, scrape.size = s.process, inBlocks(info.Size())
		s.waiting, s.next, s.onDisk = append(s.waiting, scrape), number+1, s.onDisk+scrape.size
	}
	s.next = max(s.next, s.checked) + 1
	s.process++
	return s, nil
}

// place returns the index of the first waiting scrape from a number on. The caller holds mu.
func (s *spool) place(number uint64) int {
	i, _ := slices.BinarySearchFunc(s.waiting, number, func(w spooled, number uint64) int { return cmp.Compare(w.number, number) })
	return i
}

func inBlocks(size int64) int64 { return (size + diskBlock - 1) / diskBlock * diskBlock }

func (s *spool) path(scrape spooled) string {
	name := fmt.Sprintf("%016x", scrape.number)
	if scrape.lane != 0 {
		name += fmt.Sprintf("-%016x", scrape.lane)
	}
	return filepath.Join(s.dir, name)
}

func spoolPrefix(body []byte) []byte {
	return binary.BigEndian.AppendUint32([]byte(spoolHeader), durable.Checksum(body))
}

var prefixBytes = len(spoolPrefix(nil))

// put adds a scrape, and returns its number.
func (s *spool) put(in lane, body []byte) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	scrape := spooled{number: s.next, lane: in, process: s.process, size: inBlocks(int64(prefixBytes + len(body))), body: body}
	s.next++
	s.inMemory += scrape.size
	for s.onDisk > 0 && s.onDisk+scrape.size > s.limit {
		s.drop(slices.IndexFunc(s.waiting, func(w spooled) bool { return w.body == nil }), errors.New("the scrapes that wait have filled --scrape-buffer"))
	}
	err := s.write(&scrape)
	for s.inMemory > max(maxInMemory, scrape.size) {
		s.drop(slices.IndexFunc(s.waiting, func(w spooled) bool { return w.body != nil }), err)
	}
	s.waiting = append(s.waiting, scrape)
	return scrape.number
}

// write moves a scrape from memory to its file. The caller holds mu.
func (s *spool) write(scrape *spooled) error {
	if err := os.MkdirAll(s.dir, 0o750); err != nil {
		return err
	}
	if free, err := s.free(); err == nil && free < uint64(s.reserve+scrape.size) {
		return errNoRoom
	}
	path := s.path(*scrape)
	if err := os.WriteFile(path, append(spoolPrefix(scrape.body), scrape.body...), 0o600); err != nil {
		_ = os.Remove(path) // What is left would be found damaged.
		return err
	}
	scrape.body, s.inMemory, s.onDisk = nil, s.inMemory-scrape.size, s.onDisk+scrape.size
	return nil
}

// drop gives up the scrape at a place in the queue. The caller holds mu.
func (s *spool) drop(i int, cause error) {
	s.release(s.waiting[i])
	s.lost(cause)
	if i == 0 {
		s.waiting[0], s.waiting = spooled{}, s.waiting[1:]
	} else {
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
}

func (s *spool) release(scrape spooled) {
	if scrape.body != nil {
		s.inMemory -= scrape.size
		return
	}
	s.onDisk -= scrape.size
	_ = os.Remove(s.path(scrape)) // If it stays, the next process sends it again, which is harmless.
}

// peek shows the oldest scrapes of some lanes to take until that returns false, and returns those taken.
func (s *spool) peek(wanted func(lane) bool, take func(spooled, []byte) bool) (taken []spooled) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(s.waiting); i++ {
		scrape := s.waiting[i]
		if !wanted(scrape.lane) {
			continue
		}
		body, err := s.read(scrape)
		if err != nil && s.waiting[i].mayBeReadLater(err) {
			break
		} else if err != nil {
			s.drop(i, err)
			i--
			continue
		}
		s.waiting[i].unreadableSince = time.Time{}
		if !take(scrape, body) {
			break
		}
		taken = append(taken, scrape)
	}
	return taken
}

// mayBeReadLater takes in a failed read. A file that stays unreadable must not hold up the others for good.
func (w *spooled) mayBeReadLater(err error) bool {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return true
	}
	if _, ofDisk := errors.AsType[*fs.PathError](err); !ofDisk || errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if w.unreadableSince.IsZero() {
		w.unreadableSince = time.Now()
	}
	return time.Since(w.unreadableSince) < time.Minute
}

func (s *spool) read(scrape spooled) ([]byte, error) {
	if scrape.body != nil {
		return scrape.body, nil
	}
	data, err := os.ReadFile(s.path(scrape))
	if err != nil {
		return nil, err
	}
	if len(data) < prefixBytes || !bytes.HasPrefix(data, spoolPrefix(data[prefixBytes:])) {
		return nil, fmt.Errorf("%s is damaged, or of an unknown version", s.path(scrape))
	}
	return data[prefixBytes:], nil
}

// done removes scrapes that peek returned.
func (s *spool) done(sent []spooled) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(w spooled) bool {
		_, found := slices.BinarySearchFunc(sent, w, func(a, b spooled) int { return cmp.Compare(a.number, b.number) })
		if found {
			s.release(w)
		}
		return found
	})
}

// sync makes the waiting scrapes survive a loss of power. Those in memory get another try at the disk.
func (s *spool) sync() (err error) {
	var unsynced []spooled
	s.mu.Lock()
	for i := range s.waiting {
		scrape := &s.waiting[i]
		if scrape.body != nil && err == nil && s.onDisk+scrape.size <= s.limit {
			err = s.write(scrape)
		}
		if scrape.body == nil && !scrape.synced {
			unsynced = append(unsynced, *scrape)
		}
	}
	s.mu.Unlock()
	if len(unsynced) == 0 {
		return err
	}
	unsynced = slices.DeleteFunc(unsynced, func(scrape spooled) bool {
		failure := s.syncFile(s.path(scrape))
		if failure != nil && !errors.Is(failure, fs.ErrNotExist) { // Otherwise it has been sent meanwhile.
			err = cmp.Or(err, failure)
			s.rewrite(scrape)
		}
		return failure != nil
	})
	if failure := cmp.Or(durable.Sync(s.dir), durable.Sync(filepath.Dir(s.dir))); failure != nil {
		return cmp.Or(err, failure)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, scrape := range unsynced {
		if i := s.place(scrape.number); i < len(s.waiting) && s.waiting[i].number == scrape.number && s.waiting[i].body == nil {
			s.waiting[i].synced = true
		}
	}
	return err
}

// rewrite gives a scrape a new file. After a sync has failed, a second one of the same file would succeed without writing it.
func (s *spool) rewrite(scrape spooled) {
	body := s.bodyOf(scrape)
	if body != nil {
		s.replace(scrape, body)
	}
}

// close is sync for a process that ends. The scrapes in memory would be lost, so they may have half of the disk's reserve.
func (s *spool) close() error {
	s.mu.Lock()
	s.reserve = diskReserve / 2
	s.mu.Unlock()
	return s.sync()
}

// bytes is the size of the waiting scrapes.
func (s *spool) bytes() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return float64(s.onDisk + s.inMemory)
}
