package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// CoresVariable names a folder through which the test processes of a machine share its cores out.
// The folder has a file for each group of cores, named by their numbers, as in "4,5,6,7". Whoever has locked a file has its cores.
const CoresVariable = "TERRACE_TEST_CORES"

// Cores are the numbers of the processors that some processes may use. The zero value does not confine them.
type Cores []int

// ReserveCores waits until a group of cores is free, and holds it until release is called or this process ends.
// Unless CoresVariable is set, it returns the zero Cores at once.
func ReserveCores(ctx context.Context) (_ Cores, release func() error, _ error) {
	dir := os.Getenv(CoresVariable)
	if dir == "" {
		return nil, func() error { return nil }, nil
	}
	groups, err := os.ReadDir(dir)
	if err != nil || len(groups) == 0 {
		return nil, nil, errors.Join(fmt.Errorf("%s names no groups of cores", CoresVariable), err)
	}
	for {
		for _, group := range groups {
			cores, err := parseCores(group.Name())
			if err != nil {
				return nil, nil, err
			}
			lock, err := tryLock(filepath.Join(dir, group.Name()))
			if err == nil {
				return cores, lock.Close, nil
			}
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return nil, nil, err
			}
		}
		if !await.Sleep(ctx, 250*time.Millisecond) {
			return nil, nil, fmt.Errorf("waiting for free cores: %w", ctx.Err())
		}
	}
}

func parseCores(list string) (cores Cores, _ error) {
	for number := range strings.SplitSeq(list, ",") {
		core, err := strconv.Atoi(number)
		if err != nil {
			return nil, fmt.Errorf("%q is no list of cores: %w", list, err)
		}
		cores = append(cores, core)
	}
	return cores, nil
}

func tryLock(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Spawn is the function Spawn, for a process that stays on these cores, as do all that it starts.
func (c Cores) Spawn(command *exec.Cmd, logFile string) (child *Child, err error) {
	if len(c) == 0 {
		return Spawn(command, logFile)
	}
	err = c.confine(func() error {
		child, err = Spawn(command, logFile)
		return err
	})
	return child, err
}
