package load

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Answer is what came of one request.
type Answer struct {
	Request
	// Engine is the base URL that was asked last. Rerouted lists those before it, whose connections failed.
	Engine   string
	Rerouted []string
	// Intended is when the schedule wanted the request sent, and Ended is after the last byte. Unix microseconds.
	Intended, Sent, Ended int64
	// Status is 0 if no whole response came, and then Failure says why.
	Status  int
	Failure string
	// The response is Body and then Tail. Only a sampling log gives tails, and only to bodies that start with Success.
	Body Extent
	Tail string
}

// Extent is the place of a body in a Log. Equal bodies that were kept have equal extents.
type Extent struct{ Offset, Length int64 }

// Kept reports whether the log has the body.
func (e Extent) Kept() bool { return e.Offset >= 0 }

// shelfShift makes room in an offset for the number of its file.
const shelfShift = 40

// Log is a folder of answers. It stores each distinct body once, on disk. It is safe for concurrent use.
type Log struct {
	dir     string
	bodies  []*os.File
	sampler *sampler

	mu      sync.Mutex
	size    int64
	known   map[bodyKey]Extent
	answers []Answer
}

type bodyKey struct {
	hash   uint64
	length int
}

func emptyLog(dir string) (*Log, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(dir, AnswersFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return &Log{dir: dir, known: map[bodyKey]Extent{}}, nil
}

// CreateLog starts an empty log in dir, in place of any that is there.
func CreateLog(dir string) (*Log, error) {
	l, err := emptyLog(dir)
	if err != nil {
		return nil, err
	}
	bodies, err := os.Create(filepath.Join(dir, "bodies"))
	l.bodies = []*os.File{bodies}
	return l, err
}

// Timings returns a log that keeps no bodies, and only their lengths. It cannot be saved or checked.
func Timings() *Log { return &Log{} }

// Name returns the name of the log's folder.
func (l *Log) Name() string { return filepath.Base(l.dir) }

// reserve makes room for n more answers, because copying a long list would hold up all that end meanwhile.
func (l *Log) reserve(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answers = slices.Grow(l.answers, n)
}

// Add records an answer with its body, which it does not keep a reference to.
func (l *Log) Add(a Answer, body []byte) (err error) {
	switch {
	case l.sampler != nil:
		err = l.sample(&a, body)
	case l.bodies != nil:
		a.Body, err = l.store(body)
	default:
		a.Body.Length = int64(len(body))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answers = append(l.answers, a)
	return err
}

func (l *Log) store(body []byte) (extent Extent, err error) {
	key := bodyKey{xxhash.Sum64(body), len(body)}
	l.mu.Lock()
	extent, known := l.known[key]
	if !known {
		extent = Extent{l.size, int64(len(body))}
		l.known[key], l.size = extent, l.size+extent.Length
	}
	l.mu.Unlock()
	if !known {
		_, err = l.bodies[0].WriteAt(body, extent.Offset)
	}
	return extent, err
}

// Answers returns the answers, in the order they ended. No Add may be running.
func (l *Log) Answers() []Answer { return l.answers }

// Body reads a body.
func (l *Log) Body(e Extent) ([]byte, error) {
	shelf := int(e.Offset >> shelfShift)
	switch {
	case e.Length == 0:
		return nil, nil
	case !e.Kept() || shelf >= len(l.bodies) || e.Length < 0:
		return nil, errors.New("the log does not hold that body")
	}
	return io.ReadAll(io.NewSectionReader(l.bodies[shelf], e.Offset&(1<<shelfShift-1), e.Length))
}

// Close releases the log's files.
func (l *Log) Close() (err error) {
	if l.sampler != nil {
		err = l.sampler.close()
	}
	for _, file := range l.bodies {
		err = errors.Join(err, file.Close())
	}
	return err
}
