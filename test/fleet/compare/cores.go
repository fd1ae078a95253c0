//go:build linux

package main

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// cores divides the machine. The process under test has a quarter to itself, and so has the query driver.
// Agents, aggregators, rule evaluation and the systems that are not being timed share the rest.
type cores struct {
	all, serving, driver, rest unix.CPUSet
	// The rest is made of these, for when two systems are timed at once.
	secondServing, last unix.CPUSet
}

func splitCores() (c cores, err error) {
	if err := unix.SchedGetaffinity(0, &c.all); err != nil {
		return c, err
	}
	n := c.all.Count()
	if n < 4 {
		return c, errors.New("the comparison needs at least 4 cores, and is sized for 32")
	}
	for cpu, seen := 0, 0; seen < n; cpu++ {
		if c.all.IsSet(cpu) {
			quarter := min(3, seen/(n/4))
			[...]*unix.CPUSet{&c.serving, &c.driver, &c.secondServing, &c.last}[quarter].Set(cpu)
			if quarter >= 2 {
				c.rest.Set(cpu)
			}
			seen++
		}
	}
	return c, nil
}

// usage returns the CPU seconds that some processes have used, and the largest private memory among them.
func usage(pids ...int) (seconds float64, private uint64) {
	for _, pid := range pids {
		p, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		if stat, err := p.Stat(); err == nil {
			seconds += stat.CPUTime()
		}
		if status, err := p.NewStatus(); err == nil {
			private = max(private, status.RssAnon)
		}
	}
	return seconds, private
}

// list returns the numbers of all the cores.
func (c cores) list() (all rig.Cores) {
	for cpu := 0; len(all) < c.all.Count(); cpu++ {
		if c.all.IsSet(cpu) {
			all = append(all, cpu)
		}
	}
	return all
}

// processorTime is the exact time that a process has used so far.
func processorTime(pid int) (time.Duration, error) {
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &used) // This is the clock that clock_getcpuclockid(3) returns.
	return time.Duration(used.Nano()), err
}
