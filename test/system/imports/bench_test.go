//go:build linux

package imports

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

var (
	hosts = flag.Int("hosts", 4, "simulated hosts in the benchmark's input")
	span  = flag.Duration("span", 2*time.Hour, "time that the benchmark's input covers")
	keep  = flag.String("keep", "", "an empty folder in which to leave the benchmark's input")
)

// writeFleet writes blocks of the simulated fleet, which end at the last midnight, and returns how many samples they have.
func writeFleet(t testing.TB, dir string, hosts int, span time.Duration) (samples int64) {
	const hostsPerBlock = 20
	folder, err := bucket.OpenFolder(dir)
	require.NoError(t, err)
	defer folder.Close()
	end := blocks.WindowStart(time.Now().UnixMilli(), blocks.Day)
	for from := end - span.Milliseconds(); from < end; from += blocks.Window {
		for host := 0; host < hosts; host += hostsPerBlock {
			all := fleet.DefaultModel().Samples(host, min(host+hostsPerBlock, hosts), from, min(from+blocks.Window, end)-1)
			slices.SortFunc(all, func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
			written, err := blocks.Store{Bucket: folder}.Write(t.Context(), blocks.Window, func(yield func(series.Series, error) bool) {
				for _, one := range all {
					first, _ := series.Find(one.Samples, from) // The model begins with the scrape before.
					one.Samples = one.Samples[first:]
					if !yield(one, nil) {
						return
					}
				}
			})
			require.NoError(t, err)
			for _, meta := range written {
				samples += meta.Samples
				require.NoError(t, os.Remove(filepath.Join(dir, meta.ID, "checksums")))
			}
		}
	}
	return samples
}

// BenchmarkImport times the command into a stopped store, into a running one, and into that one again.
// Processor time and memory are the command's own. The memory leaves out mapped input files.
func BenchmarkImport(b *testing.B) {
	input := cmp.Or(*keep, b.TempDir())
	samples := writeFleet(b, input, *hosts, *span)
	measure := func(name string, args ...string) {
		var output strings.Builder
		command := exec.Command(terrace(b), slices.Concat([]string{"import", input}, args)...)
		command.Stdout, command.Stderr = &output, &output
		began := time.Now()
		require.NoError(b, command.Start())
		peak := make(chan float64)
		go func() { peak <- peakMebibytes(command.Process.Pid) }()
		err := command.Wait()
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		require.NoError(b, err, output.String())
		require.Contains(b, output.String(), " "+humanize.Comma(samples)+" samples.")
		b.ReportMetric((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), name+"-cpu-s")
		b.ReportMetric(<-peak, name+"-MiB")
	}
	for b.Loop() {
		stopped := startStore(b, b.TempDir())
		require.NoError(b, stopped.Stop(syscall.SIGTERM))
		measure("stopped", "--store", stopped.data+"/store")
		require.NoError(b, os.RemoveAll(stopped.data))
		running := startStore(b, b.TempDir())
		measure("running", "--url", running.url)
		measure("again", "--url", running.url)
		require.NoError(b, running.Stop(syscall.SIGTERM))
	}
	b.ReportMetric(float64(samples), "samples")
}

// peakMebibytes watches a process's private memory until it ends.
func peakMebibytes(pid int) (peak float64) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, rest, _ := strings.Cut(string(status), "RssAnon:")
		var kibibytes float64
		_, ended := fmt.Sscan(rest, &kibibytes)
		if ended != nil {
			return peak
		}
		peak = max(peak, kibibytes/1024)
	}
}
