package blocks

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// The checksums of a block are one object:
//
//	directory: for each file, its size (8 bytes) and the checksum of its table (4)
//	tables:    for each file, the checksum of each of its pages (4)
//
// A Meta has the checksum of the directory. A reader fetches only the tables of the files that it reads.
const directoryEntryBytes = 8 + crc32.Size

// table is the checksums of one file.
type table struct {
	size int64
	sums []byte
}

// tableOf reads a file to its end.
func tableOf(file io.Reader, size int64) (table, error) {
	t := table{size: size}
	buffer := make([]byte, pageBytes)
	for left := size; left > 0; left -= pageBytes {
		page := buffer[:min(left, pageBytes)]
		_, err := io.ReadFull(file, page)
		if err != nil {
			return table{}, err
		}
		t.sums = binary.BigEndian.AppendUint32(t.sums, durable.Checksum(page))
	}
	return t, nil
}

func (r *reader) tableOfObject(ctx context.Context, key string, size int64) (t table, _ error) {
	err := r.get(ctx, key, 0, bucket.ToEnd, func(body io.Reader) (err error) {
		t, err = tableOf(body, size)
		return err
	})
	return t, err
}

// encodeChecksums returns the object, and the checksum of its directory.
func encodeChecksums(tables []table) (object []byte, checksum uint32) {
	for _, t := range tables {
		object = binary.BigEndian.AppendUint64(object, uint64(t.size))
		object = binary.BigEndian.AppendUint32(object, durable.Checksum(t.sums))
	}
	checksum = durable.Checksum(object)
	for _, t := range tables {
		object = append(object, t.sums...)
	}
	return object, checksum
}

// directoryEntry is what the directory tells of a file.
type directoryEntry struct {
	size          int64
	tableOffset   int64
	tableChecksum uint32
}

func (e directoryEntry) tableBytes() int64 {
	return (e.size + pageBytes - 1) / pageBytes * crc32.Size
}

func (r *reader) directory(ctx context.Context) ([]directoryEntry, error) {
	return cached(r, directoryItem, 0, func() ([]directoryEntry, int, error) {
		offset := int64(r.meta.files() * directoryEntryBytes)
		data, err := r.readChecksums(ctx, 0, offset, r.meta.Checksum)
		if err != nil {
			return nil, 0, err
		}
		entries := make([]directoryEntry, r.meta.files())
		for file := range entries {
			field := data[file*directoryEntryBytes:]
			entries[file] = directoryEntry{
				size:          int64(binary.BigEndian.Uint64(field)),
				tableOffset:   offset,
				tableChecksum: binary.BigEndian.Uint32(field[8:]),
			}
			offset += entries[file].tableBytes()
		}
		return entries, 2 * len(data), nil
	})
}

func (r *reader) pageSums(ctx context.Context, file int, entry directoryEntry) ([]byte, error) {
	return cached(r, tableItem, int64(file), func() ([]byte, int, error) {
		sums, err := r.readChecksums(ctx, entry.tableOffset, entry.tableBytes(), entry.tableChecksum)
		return sums, len(sums), err
	})
}

func (r *reader) readChecksums(ctx context.Context, offset, length int64, checksum uint32) ([]byte, error) {
	if r.checksums != nil {
		return r.checksums[offset : offset+length], nil
	}
	data := make([]byte, length)
	err := r.get(ctx, r.meta.checksumsKey(), offset, length, func(body io.Reader) error {
		return readChecked(body, data, checksum)
	})
	return data, err
}
