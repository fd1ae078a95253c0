package load

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
)

const logVersion = 1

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
	Body    Extent
}

// Extent is the place of a body in a Log. Equal bodies have equal extents.
type Extent struct{ Offset, Length int64 }

// Log is a folder of answers. It stores each distinct body once, on disk. It is safe for concurrent use.
type Log struct {
	dir    string
	bodies *os.File

	mu      sync.Mutex
	size    int64
	known   map[bodyKey]Extent
	answers []Answer
}

type bodyKey struct {
	hash   uint64
	length int
}

// CreateLog starts an empty log in dir, in place of any that is there.
func CreateLog(dir string) (*Log, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(dir, "answers")); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	bodies, err := os.Create(filepath.Join(dir, "bodies"))
	return &Log{dir: dir, bodies: bodies, known: map[bodyKey]Extent{}}, err
}

// Timings returns a log that keeps no bodies, and only their lengths. It cannot be saved or checked.
func Timings() *Log { return &Log{} }

// OpenLog opens a saved log for reading.
func OpenLog(dir string) (*Log, error) {
	file, err := os.Open(filepath.Join(dir, "answers"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder, l, version := cbor.NewDecoder(file), &Log{dir: dir}, 0
	if err := decoder.Decode(&version); err != nil || version != logVersion {
		return nil, fmt.Errorf("%s is not an answer log of version %d", dir, logVersion)
	}
	for {
		var a Answer
		if err := decoder.Decode(&a); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("reading %s: %w", file.Name(), err)
		}
		l.answers = append(l.answers, a)
	}
	l.bodies, err = os.Open(filepath.Join(dir, "bodies"))
	return l, err
}

// Add records an answer with its body, which it does not keep a reference to.
func (l *Log) Add(a Answer, body []byte) error {
	if l.bodies == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		a.Body.Length = int64(len(body))
		l.answers = append(l.answers, a)
		return nil
	}
	key := bodyKey{xxhash.Sum64(body), len(body)}
	l.mu.Lock()
	extent, known := l.known[key]
	if !known {
		extent = Extent{l.size, int64(len(body))}
		l.known[key], l.size = extent, l.size+extent.Length
	}
	a.Body = extent
	l.answers = append(l.answers, a)
	l.mu.Unlock()
	if known {
		return nil
	}
	_, err := l.bodies.WriteAt(body, extent.Offset)
	return err
}

// Answers returns the answers, in the order they ended. No Add may be running.
func (l *Log) Answers() []Answer { return l.answers }

// Body reads a body.
func (l *Log) Body(e Extent) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(l.bodies, e.Offset, e.Length))
}

// Save makes the log readable by OpenLog. No Add may be running.
func (l *Log) Save() error {
	file, err := os.Create(filepath.Join(l.dir, "answers"))
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	encoder := cbor.NewEncoder(w)
	err = encoder.Encode(logVersion)
	for i := 0; i < len(l.answers) && err == nil; i++ {
		err = encoder.Encode(&l.answers[i])
	}
	return errors.Join(err, w.Flush(), file.Close())
}

// Close releases the log's file.
func (l *Log) Close() error { return l.bodies.Close() }
