package replay

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// logBytesPerFile is how much of the logs goes into one scratch file, and so into memory at once. Tests lower it.
var logBytesPerFile int64 = 16 << 20

// spill groups samples by series, on disk. All the samples of a series go into one file.
type spill struct {
	dir    string
	series []*headSeries
	files  []*spillFile
	buffer encoding.Encbuf
	// err is the first failure to write.
	err error
}

// spillFile has, for each sample: its series' id, its time less that of the one before, its kind, and its value.
type spillFile struct {
	file *os.File
	out  *bufio.Writer
	sum  hash.Hash32
	last int64
}

const (
	kindFloat = iota
	kindHistogram
)

// newSpill has room for the samples of some logs.
func newSpill(dir string, logs ...[]string) (*spill, error) {
	bytes := int64(0)
	for _, segment := range slices.Concat(logs...) {
		info, err := os.Stat(segment)
		if err != nil {
			return nil, err
		}
		bytes += info.Size()
	}
	s := &spill{dir: dir}
	for range 1 + bytes/logBytesPerFile {
		file, err := os.CreateTemp(dir, "samples-")
		if err != nil {
			s.close()
			return nil, err
		}
		sum := crc32.NewIEEE()
		s.files = append(s.files, &spillFile{file: file, sum: sum, out: bufio.NewWriterSize(io.MultiWriter(file, sum), 32<<10)})
	}
	return s, nil
}

func (s *spill) close() {
	for _, f := range s.files {
		f.remove()
	}
}

func (f *spillFile) remove() {
	f.file.Close()
	os.Remove(f.file.Name())
}

func (s *spill) newSeries(name labels.Labels) *headSeries {
	added := &headSeries{id: len(s.series), labels: name, newest: math.MinInt64}
	s.series = append(s.series, added)
	return added
}

func (s *spill) add(of *headSeries, sample series.Sample) {
	f := s.files[of.id%len(s.files)]
	s.buffer.Reset()
	s.buffer.PutUvarint(of.id)
	s.buffer.PutVarint64(sample.T - f.last)
	f.last = sample.T
	if sample.H == nil {
		s.buffer.PutByte(kindFloat)
		s.buffer.PutBEFloat64(sample.F)
	} else {
		s.buffer.PutByte(kindHistogram)
		record.EncodeFloatHistogram(&s.buffer, sample.H)
	}
	if s.err == nil {
		_, s.err = f.out.Write(s.buffer.Get())
	}
}

// toBlocks replaces the files by blocks.
func (s *spill) toBlocks(ctx context.Context) (all []blocks.Meta, _ error) {
	folder, err := bucket.OpenFolder(s.dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	for _, f := range s.files {
		samples, err := s.load(f)
		if err != nil {
			return nil, err
		}
		f.remove()
		order := slices.SortedFunc(maps.Keys(samples), func(a, b *headSeries) int { return labels.Compare(a.labels, b.labels) })
		written, err := blocks.Store{Bucket: folder, Scratch: s.dir}.Write(ctx, blocks.Day, func(yield func(series.Series, error) bool) {
			for _, one := range order {
				if !yield(series.Series{Labels: one.labels, Samples: firstAtEachTime(samples[one])}, nil) {
					return
				}
			}
		})
		if err != nil {
			return nil, err
		}
		all = append(all, written...)
	}
	return all, nil
}

// load returns the samples of a file that were not deleted, in the order in which they were added.
func (s *spill) load(f *spillFile) (map[*headSeries][]series.Sample, error) {
	err := f.out.Flush()
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(f.file.Name())
	if err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(data) != f.sum.Sum32() {
		return nil, errors.New("a scratch file is damaged; check the local disk")
	}
	samples := map[*headSeries][]series.Sample{}
	in := encoding.Decbuf{B: data}
	for last := int64(0); in.Len() > 0 && in.Err() == nil; {
		of := s.series[in.Uvarint()]
		last += in.Varint64()
		sample := series.Sample{T: last}
		kind := in.Byte()
		if kind == kindFloat {
			sample.F = in.Be64Float64()
		} else {
			sample.H = new(histogram.FloatHistogram)
			record.DecodeFloatHistogram(&in, sample.H)
		}
		if !of.isDeleted(sample.T) {
			samples[of] = append(samples[of], sample)
		}
	}
	return samples, in.Err()
}

func firstAtEachTime(samples []series.Sample) []series.Sample {
	slices.SortStableFunc(samples, func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(samples, func(a, b series.Sample) bool { return a.T == b.T })
}
