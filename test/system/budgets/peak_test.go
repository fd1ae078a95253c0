package budgets

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// peak finds the most anonymous memory that a process has had resident, however briefly.
//
// The kernel keeps the peak of all resident memory, and brings it up to date before it frees any page. Less the mapped files,
// that is an upper bound on the anonymous part. The files are taken at the lower of two successive readings, so only a file that
// is unmapped and mapped again between those can hide anything.
type peak struct {
	pid   int
	files uint64
	bytes uint64
}

func (p *peak) read() error {
	process, err := procfs.NewProc(p.pid)
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	if err != nil {
		return err
	}
	if status.VmHWM == 0 {
		return fmt.Errorf("process %d has ended", p.pid)
	}
	before := p.files
	p.files = status.RssFile
	if before == 0 {
		before = p.files
	}
	p.bytes = max(p.bytes, status.RssAnon, status.VmHWM-min(before, p.files))
	return nil
}

func TestAPeakBetweenTwoReadingsIsSeen(t *testing.T) {
	const size = 128 * mebibyte
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	if os.Getenv("BE_THE_PEAK") != "" {
		input := bufio.NewScanner(os.Stdin)
		for fmt.Println(); input.Scan(); fmt.Println() {
			// Half is mapped and never touched, which must not count.
			pages, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
			require.NoError(t, err)
			for i := 0; i < size; i += os.Getpagesize() {
				pages[i] = 1
			}
			require.NoError(t, unix.Madvise(pages, unix.MADV_DONTNEED)) // as Go's runtime returns memory
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "BE_THE_PEAK=1")
	input, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	p := peak{pid: child.Process.Pid}
	whenIdle := func() uint64 {
		_, err := io.ReadFull(output, make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, p.read())
		return p.bytes
	}
	before := whenIdle()
	fmt.Fprintln(input)
	assert.InDelta(t, size, whenIdle()-before, size/8)
	require.NoError(t, input.Close())
	require.NoError(t, child.Wait())
}
