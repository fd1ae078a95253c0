//go:build linux

package imports

import (
	"io/fs"
	"math"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// checksum returns the number of samples, and a sum over their labels, times and bits.
func checksum(t *testing.T, q storage.Querier) (total [2]uint64) {
	defer q.Close()
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	for set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		require.NoError(t, err)
		sum := set.At().Labels().Hash()
		for _, sample := range samples {
			if sample.H != nil {
				sample.F = sample.H.Sum
			}
			sum = (sum*31+uint64(sample.T))*31 + math.Float64bits(sample.F)
		}
		total[0] += uint64(len(samples))
		total[1] += sum
	}
	require.NoError(t, set.Err())
	return total
}

// readBlocks uses Prometheus's reader.
func readBlocks(t *testing.T, dir string) storage.Querier {
	found, err := filepath.Glob(dir + "/0*")
	require.NoError(t, err)
	var queriers []storage.Querier
	for _, path := range found {
		block, err := tsdb.OpenBlock(nil, path, nil, nil)
		require.NoError(t, err)
		t.Cleanup(func() { block.Close() })
		q, err := tsdb.NewBlockQuerier(block, 0, math.MaxInt64)
		require.NoError(t, err)
		queriers = append(queriers, q)
	}
	return storage.NewMergeQuerier(queriers, nil, storage.ChainedSeriesMerge)
}

func countBlocks(dir string) (count int) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // Files come and go meanwhile.
		if filepath.Base(path) == "checksums" {
			count++
		}
		return nil
	})
	return count
}

func TestAnImportAndItsStoreCanBeKilled(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	input := t.TempDir()
	samples := writeFleet(t, input, 1, 26*time.Hour)
	want := checksum(t, readBlocks(t, input))
	require.EqualValues(t, samples, want[0])
	for _, running := range []bool{true, false} {
		s := startStore(t, t.TempDir())
		into := []string{"--url", s.url}
		if !running {
			require.NoError(t, s.Stop(syscall.SIGTERM))
			into = []string{"--store", s.data + "/store"}
		}
		importing, err := rig.Spawn(exec.Command(terrace(t), "import", into[0], into[1], "--scratch", t.TempDir(), input), t.TempDir()+"/output")
		require.NoError(t, err)
		await(t, "two blocks are written", func() bool { return countBlocks(s.data) >= 2 })
		require.NoError(t, importing.Stop(syscall.SIGKILL))
		if running {
			require.NoError(t, s.Stop(syscall.SIGKILL))
		}

		s = startStore(t, s.data)
		require.Contains(t, s.mustImport(t, input), "already had")
		q, err := s.client(t).Querier(0, math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, want, checksum(t, q))
	}
}
