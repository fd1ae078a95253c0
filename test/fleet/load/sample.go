package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

// Success is how the body of an answer with a Tail starts.
const Success = `{"status":"success"`

// longestTail is how far from the end of a response the fields after its data are looked for.
const longestTail = 8 << 10

// shelfLimits are the largest bodies of each shelf. Shelf 0 takes those that are always kept. The others
// have equal budgets, so that a few large answers do not crowd out thousands of small ones.
var shelfLimits = [...]int{-1, 16 << 10, 256 << 10, math.MaxInt}

// sampler keeps bodies for as long as they fit a budget that grows with time.
type sampler struct {
	shelves   [len(shelfLimits)]shelf
	started   time.Time
	perSecond float64
}

// shelf is one compressed stream of bodies. Most of a graph is in the one before it, and so costs next to nothing.
type shelf struct {
	mu              sync.Mutex
	file            *os.File
	stream          *zstd.Encoder
	stored, written int64
}

func (s *shelf) Write(p []byte) (int, error) {
	s.written += int64(len(p))
	return s.file.Write(p)
}

func shelfPath(dir string, n int) string { return filepath.Join(dir, fmt.Sprintf("bodies-%d", n)) }

// CreateSample starts a log that keeps the times and the tail of every answer, and the data of every fleet total.
// Of other data it keeps about that many compressed bytes, evenly over the duration. It is read by saving and opening it.
func CreateSample(dir string, budget int64, duration time.Duration) (*Log, error) {
	l, err := emptyLog(dir)
	if err != nil {
		return nil, err
	}
	l.sampler = &sampler{started: time.Now(), perSecond: float64(budget) / float64(len(shelfLimits)-1) / duration.Seconds()}
	for n := range l.sampler.shelves {
		s := &l.sampler.shelves[n]
		s.file, err = os.Create(shelfPath(dir, n))
		if err == nil {
			// Without concurrency, the stream writes only during calls to it.
			s.stream, err = zstd.NewWriter(s, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
		}
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	return l, nil
}

// split cuts a successful response of Terrace after its data. The tail differs between engines and rounds
// where the data does not. A mark cannot be within a string, where quotes are escaped, or be a label, whose value is a string.
func split(body []byte) (data, tail []byte) {
	cut := len(body)
	if from := max(0, len(body)-longestTail); bytes.HasPrefix(body, []byte(Success+`,"data":`)) {
		for _, mark := range []string{`,"terrace":{`, `,"infos":[`, `,"warnings":[`} {
			if i := bytes.LastIndex(body[from:cut], []byte(mark)); i >= 0 {
				cut = from + i
			} else if cut == len(body) {
				break
			}
		}
	}
	return body[:cut], body[cut:]
}

func (l *Log) sample(a *Answer, body []byte) error {
	if a.Status == http.StatusOK {
		data, tail := split(body)
		body, a.Tail = data, unique.Make(string(tail)).Value()
	}
	n := 0
	if a.Tail != "" && !a.Total {
		n = slices.IndexFunc(shelfLimits[:], func(limit int) bool { return len(body) <= limit })
	}
	key, s := bodyKey{xxhash.Sum64(body), len(body)}, &l.sampler.shelves[n]
	known := func() (ok bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		a.Body, ok = l.known[key]
		if !ok {
			a.Body = Extent{-1, int64(len(body))}
		}
		return ok
	}
	if known() {
		return nil
	}
	if n == 0 {
		s.mu.Lock()
	} else if !s.mu.TryLock() {
		return nil
	}
	defer s.mu.Unlock()
	if known() || n > 0 && float64(s.written) > l.sampler.perSecond*time.Since(l.sampler.started).Seconds() {
		return nil
	}
	a.Body.Offset, s.stored = int64(n)<<shelfShift+s.stored, s.stored+int64(len(body))
	l.mu.Lock()
	l.known[key] = a.Body
	l.mu.Unlock()
	_, err := s.stream.Write(body)
	return err
}

func (s *sampler) close() (err error) {
	for n := range s.shelves {
		if shelf := &s.shelves[n]; shelf.stream != nil {
			err = errors.Join(err, shelf.stream.Close(), shelf.file.Close())
			shelf.stream = nil
		}
	}
	return err
}

// unshelve returns a temporary file with a shelf's bodies, which is gone once it is closed.
func unshelve(path string) (*os.File, error) {
	compressed, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer compressed.Close()
	stream, err := zstd.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	file, err := os.CreateTemp("", "terrace-fleet-bodies-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err == nil {
		_, err = io.Copy(file, stream)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("unpacking %s: %w", path, err), file.Close())
	}
	return file, nil
}
