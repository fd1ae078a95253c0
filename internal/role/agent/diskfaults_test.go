package agent_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// oneFault is the error of the next call, and of no later one.
type oneFault struct{ err atomic.Pointer[error] }

func (f *oneFault) set(err error) { f.err.Store(&err) }

func (f *oneFault) take() error {
	if err := f.err.Swap(nil); err != nil {
		return *err
	}
	return nil
}

type flakyDisk struct {
	disk.Disk
	read, sync *oneFault
}

func (d flakyDisk) Read(name string) ([]byte, error) {
	if strings.HasPrefix(name, "log-") {
		if err := d.read.take(); err != nil {
			return nil, err
		}
	}
	return d.Disk.Read(name)
}

func (d flakyDisk) OpenSamples(sourceLabels plan.SourceLabels) (disk.Samples, error) {
	store, err := d.Disk.OpenSamples(sourceLabels)
	return flakySamples{store, d.sync}, err
}

type flakySamples struct {
	disk.Samples
	sync *oneFault
}

func (s flakySamples) Sync(note []byte) error {
	if err := s.sync.take(); err != nil {
		return err
	}
	return s.Samples.Sync(note)
}

func TestAPassingFaultOfTheDiskCostsAnAgentNoSample(t *testing.T) {
	for name, fault := range map[string]struct{ read, sync error }{
		"a sync":                   {sync: samples.ErrUnsaved},
		"too many open files":      {read: syscall.ENFILE},
		"the device":               {read: syscall.EIO},
		"a sync and the next read": {sync: samples.ErrUnsaved, read: syscall.ENFILE},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, w *world) {
				var read, sync oneFault
				m := w.machine("a")
				m.stop()
				m.wrapDisk = func(d disk.Disk) disk.Disk { return flakyDisk{d, &read, &sync} }
				m.boot()
				restore := w.store.Backup()
				m.write(run("one", ago(10*time.Hour), now()))
				pass(6 * time.Minute)
				m.write(point("c", "one", now(), 1))
				want := w.dump(m.agent, "one", 0)

				read.set(fault.read)
				sync.set(fault.sync)
				if fault.sync == nil {
					m.crash()
					restore()
					m.boot()
				} else {
					w.store.Down()
					pass(6 * time.Minute)
					w.store.Up()
					restore()
				}
				pass(2 * idleCall)
				require.NoError(t, read.take())
				require.NoError(t, sync.take())
				require.Equal(t, want, w.stored("one"))
			})
		})
	}
}
