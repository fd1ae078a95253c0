package blocks

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	// pageBytes is the unit in which files are read, checked and cached.
	pageBytes = 16 << 10
	// One request reads across gaps of up to maxGapBytes, and up to maxRangeBytes in all.
	maxGapBytes   = 64 << 10
	maxRangeBytes = 2 << 20
)

// address names a byte of a block: the number of its file, and then 40 bits of offset.
type address int64

func addressOf(file int, offset int64) address { return address(file)<<40 + address(offset) }

func (a address) file() int     { return int(a >> 40) }
func (a address) offset() int64 { return int64(a & (1<<40 - 1)) }

// page returns the start of a's page.
func (a address) page() address { return a &^ (pageBytes - 1) }

// extent is the bytes of a file from start up to, but not including, end.
type extent struct{ start, end address }

// reader reads one block. It has no state, and is safe for concurrent use.
type reader struct {
	store Store
	meta  Meta
	// once says that pages will not be read again, and so should not push others out of the cache.
	once bool
	// checksums, if set, stands in for the block's object of that name.
	checksums []byte
}

// get hands a range of an object to consume.
func (r *reader) get(ctx context.Context, key string, offset, length int64, consume func(io.Reader) error) error {
	err := r.store.Cache.requests.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer r.store.Cache.requests.Release(1)
	body, err := r.store.Bucket.Get(ctx, key, offset, length)
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%w: block %s: the bucket has no %s", ErrDamaged, r.meta.ID, key)
	}
	if errors.Is(err, bucket.ErrTooShort) {
		return fmt.Errorf("%w: block %s: %s is too short", ErrDamaged, r.meta.ID, key)
	}
	if err == nil {
		defer body.Close()
		err = consume(body)
	}
	if errors.Is(err, bucket.ErrUnreadable) {
		return fmt.Errorf("%w: block %s: %w", ErrDamaged, r.meta.ID, err)
	}
	if err != nil {
		return fmt.Errorf("block %s: read %d bytes at %d of %s: %w", r.meta.ID, length, offset, key, err)
	}
	return nil
}

// readChecked fills data, and verifies it.
func readChecked(body io.Reader, data []byte, checksum uint32) error {
	_, err := io.ReadFull(body, data)
	if err != nil {
		return err
	}
	if durable.Checksum(data) != checksum {
		return fmt.Errorf("%w: a checksum is wrong", ErrDamaged)
	}
	return nil
}

// pageSet holds the pages that one step of a read needs, whatever the cache drops meanwhile.
// They are charged until release. One goroutine at a time uses it.
type pageSet struct {
	*reader
	files   []directoryEntry
	pages   map[address][]byte
	charged memory.Charge
}

func (r *reader) newPageSet(ctx context.Context) (*pageSet, error) {
	files, err := r.directory(ctx)
	if err != nil {
		return nil, err
	}
	return &pageSet{reader: r, files: files, pages: map[address][]byte{}, charged: memory.Charge{Hold: memory.HoldOf(ctx)}}, nil
}

func (s *pageSet) release() { s.charged.Release() }

// end returns the end of a's file.
func (s *pageSet) end(a address) address {
	if a < 0 || a.file() >= len(s.files) {
		return 0
	}
	return addressOf(a.file(), s.files[a.file()].size)
}

// load gets the pages of some extents, from the cache or by parallel requests.
func (s *pageSet) load(ctx context.Context, extents []extent) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	had := len(s.pages)
	var missing []address
	previous := address(-1)
	for _, e := range extents {
		if e.start < 0 || e.end < e.start || e.end > s.end(e.start) {
			return fmt.Errorf("%w: block %s refers to bytes that it does not have", ErrDamaged, s.meta.ID)
		}
		for page := e.start.page(); page < e.end; page += pageBytes {
			if page != previous && !s.take(page) {
				missing = append(missing, page)
			}
			previous = page
		}
	}
	err = s.charged.Grow(int64(len(s.pages)-had) * pageBytes)
	if err == nil && len(missing) > 0 {
		slices.Sort(missing)
		err = s.fetch(ctx, missing)
	}
	if err != nil {
		// A later load must not take these for loaded.
		for _, page := range missing {
			delete(s.pages, page)
		}
	}
	return err
}

// take adds a page to the set, and returns false if it is new and the cache lacks it.
func (s *pageSet) take(page address) bool {
	if _, ok := s.pages[page]; ok {
		return true
	}
	item, ok := s.store.Cache.items.Get(itemKey{s.meta.ID, pageItem, int64(page)})
	s.pages[page], _ = item.([]byte)
	return ok
}

// fetch reads pages, which are in order, from the bucket.
func (s *pageSet) fetch(ctx context.Context, pages []address) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRequests)
	data := make([][]byte, len(pages))
	tables := map[int]func() ([]byte, error){}
	for done := 0; done < len(pages); {
		run := firstRun(pages[done:])
		into := data[done:]
		done += len(run)
		file := run[0].file()
		if tables[file] == nil {
			tables[file] = future(func() ([]byte, error) { return s.pageSums(ctx, file, s.files[file]) })
		}
		table := tables[file]
		group.Go(func() error {
			return guard.Run(func() error { return s.fetchRun(ctx, run, table, into) })
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}
	for i, page := range pages {
		s.pages[page] = data[i]
		if !s.once {
			s.store.Cache.items.Put(itemKey{s.meta.ID, pageItem, int64(page)}, data[i], len(data[i])+itemOverhead)
		}
	}
	return nil
}

// firstRun returns the first of the pages, with those that the same request should read.
func firstRun(pages []address) []address {
	for i := 1; i < len(pages); i++ {
		if pages[i]-pages[i-1] > pageBytes+maxGapBytes || pages[i]-pages[0] >= maxRangeBytes {
			return pages[:i]
		}
	}
	return pages
}

func (s *pageSet) fetchRun(ctx context.Context, run []address, table func() ([]byte, error), into [][]byte) error {
	sums, err := table()
	if err != nil {
		return err
	}
	at := run[0]
	end := min(run[len(run)-1]+pageBytes, s.end(at))
	return s.get(ctx, s.meta.key(at.file()), at.offset(), int64(end-at), func(body io.Reader) error {
		for i, page := range run {
			_, err := io.Copy(io.Discard, io.LimitReader(body, int64(page-at)))
			if err != nil {
				return err
			}
			at = min(page+pageBytes, end)
			into[i] = make([]byte, at-page)
			checksum := binary.BigEndian.Uint32(sums[page.offset()/pageBytes*crc32.Size:])
			err = readChecked(body, into[i], checksum)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// read returns the bytes of each extent. Nobody may change them.
func (s *pageSet) read(ctx context.Context, extents ...extent) ([][]byte, error) {
	err := s.load(ctx, extents)
	if err != nil {
		return nil, err
	}
	copied := int64(0)
	for _, e := range extents {
		if e.end > e.start.page()+pageBytes {
			copied += int64(e.end - e.start)
		}
	}
	err = s.charged.Grow(copied)
	if err != nil {
		return nil, err
	}
	all := make([][]byte, len(extents))
	for i, e := range extents {
		all[i] = s.bytes(e)
	}
	return all, nil
}

// bytes returns an extent that has been loaded. It copies one that lies in several pages.
func (s *pageSet) bytes(e extent) []byte {
	first := e.start.page()
	if e.end <= first+pageBytes {
		return s.pages[first][e.start-first : e.end-first : e.end-first]
	}
	joined := make([]byte, e.end-e.start)
	done := copy(joined, s.pages[first][e.start-first:])
	for page := first + pageBytes; page < e.end; page += pageBytes {
		done += copy(joined[done:], s.pages[page])
	}
	return joined
}

// readRecords reads series entries or chunks. Each has a varint, and then that many bytes plus extra, which it returns.
// Their lengths are not known beforehand, so those that pass the guess cost a second round of requests.
func (s *pageSet) readRecords(ctx context.Context, starts []address, guess, extra address) ([][]byte, error) {
	extents := make([]extent, len(starts))
	for i, start := range starts {
		extents[i] = extent{start, max(start+binary.MaxVarintLen32, min(start+guess, s.end(start)))}
	}
	err := s.load(ctx, extents)
	if err != nil {
		return nil, err
	}
	for i, start := range starts {
		length, width := binary.Uvarint(s.bytes(extent{start, start + binary.MaxVarintLen32}))
		if width <= 0 {
			return nil, fmt.Errorf("%w: block %s has a record with no length", ErrDamaged, s.meta.ID)
		}
		start += address(width)
		extents[i] = extent{start, start + address(length) + extra}
	}
	return s.read(ctx, extents...)
}
