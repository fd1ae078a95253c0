package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long a process may take to end.
const stopTimeout = time.Minute

// Command runs a command of a binary, and returns its standard output. An error holds all that it printed.
func Command(ctx context.Context, binary string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, binary, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %s%s", filepath.Base(binary), args[0], err, out, exit.Stderr)
	}
	return out, err
}

// tool runs one of the system's short commands. It takes no context, since cleaning up needs these too.
func tool(name string, args ...string) error {
	_, err := Command(context.Background(), name, args...)
	return err
}

// ErrEnded says that a process ended without being told to.
var ErrEnded = errors.New("ended by itself")

// Child is a process that runs until it is stopped.
type Child struct {
	command *exec.Cmd
	exited  chan struct{}
	// exit is set before exited is closed.
	exit error
	// stopped says that Stop ended the process. Any other end is a crash.
	stopped atomic.Bool
}

// NewStore lets a raw node make a store in a folder. It is for the environment, since earlier releases refuse the flag.
// Spawn sets it, unless the command has its own value.
const NewStore = "TERRACE_NEW_STORE=true"

// Spawn starts a command, and appends its output to a file. Unless the command says otherwise, it dies with this process.
func Spawn(command *exec.Cmd, logFile string) (*Child, error) {
	log, err := os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.Env = append([]string{NewStore}, command.Environ()...)
	if command.SysProcAttr == nil {
		command.SysProcAttr = DieWithParent()
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	c := &Child{command: command, exited: make(chan struct{})}
	go func() {
		c.exit = command.Wait()
		close(c.exited)
	}()
	return c, nil
}

// PID returns the id of the process.
func (c *Child) PID() int { return c.command.Process.Pid }

// Signal sends a signal. It fails if the process has ended.
func (c *Child) Signal(signal syscall.Signal) error { return c.command.Process.Signal(signal) }

// Running reports whether the process has yet to end.
func (c *Child) Running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// Stop ends the process with a signal, even if it is paused. It may be called again. It fails with ErrEnded if the
// process had crashed, and also if any signal but SIGKILL did not end it cleanly.
func (c *Child) Stop(signal syscall.Signal) error {
	name := strings.Join(append([]string{filepath.Base(c.command.Path)}, c.command.Args[1:min(4, len(c.command.Args))]...), " ")
	if !c.Running() {
		if c.stopped.Load() {
			return nil
		}
		return fmt.Errorf("%s %w, with %s", name, ErrEnded, c.command.ProcessState)
	}
	c.stopped.Store(true)
	_, _ = c.Signal(signal), c.Signal(syscall.SIGCONT) // They fail only if the process has ended.
	select {
	case <-c.exited:
	case <-time.After(stopTimeout):
		_ = c.Signal(syscall.SIGKILL)
		<-c.exited
		return fmt.Errorf("%s outlived the signal %q by %v", name, signal, stopTimeout)
	}
	if signal == syscall.SIGKILL || c.exit == nil {
		return nil
	}
	return fmt.Errorf("%s did not end cleanly: %w", name, c.exit)
}
