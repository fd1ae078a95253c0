package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// walFileBytes bounds what a start reads into memory at once, give or take a write.
	walFileBytes = 4 << 20
	// LargeWALBytes, or walReceipts, make a checkpoint due.
	LargeWALBytes, walReceipts = 32 << 20, 50_000
)

// walRecord is a write that the raw store has taken.
type walRecord struct {
	// Series is the body of a Remote Write 1.0 request, and Values has the series that walSeries has numbered.
	// Together they have every sample that the receipts' records kept.
	Series   []byte           `cbor:"1,keyasint"`
	Values   []byte           `cbor:"3,keyasint"`
	Receipts []header.Receipt `cbor:"2,keyasint"`
}

// WAL is the write-ahead log. It has the writes since the last checkpoint, so that an agent which is killed can still
// mend a store that is lost then. Only its syncs and VisitFile may run beside other calls.
type WAL struct {
	disk Disk
	// prefix begins the name of each file.
	prefix     string
	seriesRoom int64
	// next is the number of the next file.
	next uint64
	// open is the file to append to. It is nil at first and after a failure, so that no record follows a torn one.
	open *walFile
	// bytes and receipts count what has been appended since the last Rotate.
	bytes, receipts int
}

type walFile struct {
	name   string
	series walSeries
	size   atomic.Int64
	// failed is set once a sync has failed. Linux then takes the pages for clean, so a second sync would prove nothing.
	failed atomic.Bool

	// syncing guards synced, which is how much is durable. One sync serves all the writes that waited for it.
	syncing await.Gate
	synced  int64
}

// NewWAL takes the process's memory ceiling, which is 0 if it has none.
func NewWAL(disk Disk, prefix string, ceiling int64) *WAL {
	return &WAL{disk: disk, prefix: prefix, seriesRoom: min(cmp.Or(ceiling/walSeriesShare, walSeriesBytes), walSeriesBytes)}
}

func (w *WAL) name(number uint64) string { return fmt.Sprintf("%s%016x", w.prefix, number) }

// Append adds a record, which is durable once sync has returned nil.
func (w *WAL) Append(kept []series.Series, receipts []header.Receipt) (sync func() error, err error) {
	var data []byte
	starts := w.open == nil || w.open.size.Load() >= walFileBytes || w.open.failed.Load()
	if starts {
		data = []byte(fileHeader)
		w.open = &walFile{name: w.name(w.next), series: walSeries{room: w.seriesRoom}, syncing: await.NewGate(1)}
		w.next++
	}
	file, record := w.open, walRecord{Receipts: receipts}
	file.series.encode(&record, kept)
	data, err = appendFrame(data, record)
	if err == nil {
		err = w.disk.Append(file.name, data)
	}
	if err != nil {
		w.open = nil
		if starts {
			_ = w.disk.Remove(file.name) // A disk that stays full must not gain a file for each write.
		}
		return nil, err
	}
	w.bytes += len(data)
	w.receipts += len(record.Receipts)
	end := file.size.Add(int64(len(data)))
	return func() error { return w.sync(file, end) }, nil
}

var errSyncFailed = errors.New("a sync of the write-ahead log has failed")

func (w *WAL) sync(file *walFile, end int64) error {
	file.syncing.MustEnter()
	defer file.syncing.Leave()
	switch {
	case file.synced >= end:
		return nil
	case file.failed.Load():
		return errSyncFailed
	}
	size := file.size.Load()
	err := w.disk.Sync(file.name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Only a checkpoint that has saved its samples removes a file.
		file.failed.Store(true)
		return err
	}
	file.synced = size
	return nil
}

// IsLarge reports whether a checkpoint is due.
func (w *WAL) IsLarge() bool { return w.bytes >= LargeWALBytes || w.receipts >= walReceipts }

// Rotate ends the open file, and returns the number of the next.
func (w *WAL) Rotate() uint64 {
	w.open = nil
	w.bytes = 0
	w.receipts = 0
	return w.next
}

// Next returns the number of the next file.
func (w *WAL) Next() uint64 { return w.next }

// Bytes returns how many have been appended since the last Rotate.
func (w *WAL) Bytes() int64 { return int64(w.bytes) }

// ResumeAt ends the open file, and has the next take a number.
func (w *WAL) ResumeAt(number uint64) {
	w.Rotate()
	w.next = number
}

// numbers returns the numbers of the log's files, in ascending order.
func (w *WAL) numbers() (numbers []uint64, _ error) {
	names, err := w.disk.List()
	for _, name := range names {
		digits, isWAL := strings.CutPrefix(name, w.prefix)
		number, notNumber := strconv.ParseUint(digits, 16, 63)
		if isWAL && notNumber == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// Replay visits the whole records of the files from a number on, oldest first. Later appends go to a new file.
// It calls torn after each file that may have lost records.
func (w *WAL) Replay(from uint64, visit func([]series.Series, []header.Receipt) error, torn func()) error {
	numbers, err := w.numbers()
	if err != nil {
		return err
	}
	w.Rotate()
	w.next = max(w.next, from)
	for _, number := range numbers {
		w.next = max(w.next, number+1)
		if number < from {
			continue
		}
		isWhole, err := w.visitFile(number, visit)
		if err != nil {
			return err
		}
		if !isWhole {
			torn()
		}
	}
	return nil
}

// VisitFile visits the whole records of one file. It needs no lock.
func (w *WAL) VisitFile(number uint64, visit func([]series.Series, []header.Receipt) error) error {
	_, err := w.visitFile(number, visit)
	return err
}

func (w *WAL) visitFile(number uint64, visit func([]series.Series, []header.Receipt) error) (isWhole bool, _ error) {
	file, err := w.read(number)
	if err != nil {
		return false, err
	}
	records, damage := readFrames[walRecord](file)
	var numbered walSeries
	for _, record := range records {
		kept, err := numbered.decode(record)
		if err != nil {
			damage = err
			break
		}
		err = visit(kept, record.Receipts)
		if err != nil {
			return false, err
		}
	}
	return damage == nil, nil
}

// SyncFiles makes durable the files with the numbers from first to before end.
func (w *WAL) SyncFiles(first, end uint64) error {
	for number := first; number < end; number++ {
		err := w.disk.Sync(w.name(number))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// read returns a file. One that is gone, or that the device twice fails to read, counts as torn. Any other error may pass.
func (w *WAL) read(number uint64) ([]byte, error) {
	file, err := w.disk.Read(w.name(number))
	if errors.Is(err, syscall.EIO) {
		file, err = w.disk.Read(w.name(number))
	}
	if errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	return file, err
}

// RemoveBefore deletes the files before a number.
func (w *WAL) RemoveBefore(first uint64) error {
	return w.RemoveUnless(func(number uint64) bool { return number >= first })
}

// RemoveUnless deletes the files whose numbers fail a test.
func (w *WAL) RemoveUnless(keeps func(number uint64) bool) error {
	numbers, err := w.numbers()
	for _, number := range numbers {
		if !keeps(number) {
			err = errors.Join(err, w.disk.Remove(w.name(number)))
		}
	}
	return err
}
