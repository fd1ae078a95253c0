package raw

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// The manual's script pauses this process, while its store takes late writes, moves them to blocks and merges those.
// A backup must have each write that was acknowledged before it, and the samples of each marker that it has.
func TestTheManualsBackupIsWholeUnderLoad(t *testing.T) {
	if exec.CommandContext(t.Context(), "sh", "-c", "tar --version && cp --version | grep GNU").Run() != nil {
		t.Skip("needs tar and GNU cp")
	}
	manual, err := os.ReadFile("../../../docs/raw-store.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)### Backups.*?```sh\n(.*?)```").FindSubmatch(manual)[1]

	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := open(t, dir)
	s.pulseAt(t, now)
	var stop atomic.Bool
	var acknowledged atomic.Int64
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	load.Go(func() {
		for n := int64(1); !stop.Load(); n++ {
			series := storetest.Series("m", "h", rawclient.Sample{T: now - 9*hour + n}, rawclient.Sample{T: now - 5*hour + n})
			_, err := s.write(t.Context(), []rawclient.Series{series}, &rawclient.Marker{Writer: pulse.Writer, Position: plan.Position(now + n)})
			if !assert.NoError(t, err) {
				return
			}
			acknowledged.Store(n)
		}
	})
	load.Go(func() {
		for !stop.Load() && assert.NoError(t, s.db.moveLate(t.Context())) && assert.NoError(t, s.db.Compact(t.Context())) {
			time.Sleep(time.Millisecond)
		}
	})
	for range 5 {
		before, archive, restored := acknowledged.Load(), filepath.Join(t.TempDir(), "backup.tar"), t.TempDir()
		// The archive is a pipe that is slow to be read.
		require.NoError(t, syscall.Mkfifo(archive, 0o600))
		var unpacking sync.WaitGroup
		unpacking.Go(func() {
			output, err := exec.CommandContext(t.Context(), "sh", "-c", `sleep 0.3; tar -x -C "$1" < "$0"`, archive, restored).CombinedOutput()
			assert.NoError(t, err, "%s", output)
		})
		output, err := exec.CommandContext(t.Context(), "sh", "-c", string(script), "backup", fmt.Sprint(os.Getpid()), dir, archive).CombinedOutput()
		require.NoError(t, err, "%s", output)
		unpacking.Wait()
		backup := open(t, restored)
		marked := backup.lastPulse(t) - now
		require.GreaterOrEqual(t, marked, before)
		require.InDelta(t, 2*marked+1, len(storetest.Read(t, backup, "h")["m"]), 1)
		backup.stop()
	}
}
