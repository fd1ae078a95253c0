package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Reading is what one machine used over a span of time.
type Reading struct {
	From  time.Time        `json:"from"`
	To    time.Time        `json:"to"`
	Roles map[string]Usage `json:"roles"`
	// The rest is of the whole machine. Busy is in cores, and Memory is the bytes that are not available at the end.
	Cores  int     `json:"cores"`
	Busy   float64 `json:"busy"`
	Memory uint64  `json:"memory"`
	// Received and Sent are bytes a second on the busiest interface but loopback. A sum would count tunnels twice.
	Received float64 `json:"received"`
	Sent     float64 `json:"sent"`
}

// Programs lists the processes on this machine that run a program of one of these names.
// The role of a process of terrace or terrace-fleet is its command, and that of any other is the program's name.
func Programs(names []string) (found []Process, err error) {
	all, err := procfs.AllProcs()
	for _, p := range all {
		args, err := p.CmdLine()
		if err != nil || len(args) == 0 || !slices.Contains(names, filepath.Base(args[0])) {
			continue
		}
		role := filepath.Base(args[0])
		if len(args) > 1 && role == "terrace" {
			role = args[1]
		} else if len(args) > 1 && role == "terrace-fleet" {
			role = "fleet " + args[1]
		}
		found = append(found, Process{Role: role, ID: strconv.Itoa(p.PID), PID: p.PID})
	}
	return found, err
}

// counters are a machine's since it started.
type counters struct {
	busySeconds float64
	memory      uint64
	interfaces  procfs.NetDev
}

func readCounters() (c counters, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return c, err
	}
	stat, statErr := fs.Stat()
	memory, memoryErr := fs.Meminfo()
	c.interfaces, err = fs.NetDev()
	t := stat.CPUTotal
	c.busySeconds = t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ
	if memory.MemTotalBytes != nil && memory.MemAvailableBytes != nil {
		c.memory = *memory.MemTotalBytes - *memory.MemAvailableBytes
	}
	return c, errors.Join(err, statErr, memoryErr)
}

// Watch gives a reading of this machine at each interval, and a last one when ctx ends.
func Watch(ctx context.Context, every time.Duration, list func() ([]Process, error), give func(Reading) error) error {
	m := newMeter()
	var before counters
	for going := true; ; going = await.Sleep(ctx, every) {
		processes, listErr := list()
		now, err := readCounters()
		err = errors.Join(err, listErr)
		if err != nil {
			return err
		}
		from := m.sampled
		m.sample(processes)
		if !from.IsZero() {
			seconds := m.sampled.Sub(from).Seconds()
			r := Reading{From: from, To: m.sampled, Roles: m.take(), Cores: runtime.NumCPU(), Busy: (now.busySeconds - before.busySeconds) / seconds, Memory: now.memory}
			for name, line := range now.interfaces {
				old := before.interfaces[name]
				received, sent := (float64(line.RxBytes)-float64(old.RxBytes))/seconds, (float64(line.TxBytes)-float64(old.TxBytes))/seconds
				if name != "lo" && received+sent > r.Received+r.Sent {
					r.Received, r.Sent = received, sent
				}
			}
			err = give(r)
		}
		before = now
		if err != nil || !going {
			return err
		}
	}
}

// ReadUsage reads saved readings. It ignores half of a last line, as the file may have been copied while it was written.
func ReadUsage(path string) (readings []Reading, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var r Reading
		if err := lines.Decode(&r); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return readings, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s is not a file of usage --save: %w", path, err)
		}
		readings = append(readings, r)
	}
}
