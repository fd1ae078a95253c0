package main

import (
	"context"
	"os"
	"os/exec"
	"syscall"

	"github.com/pellucid-freight/terrace/internal/platform/cortex"
)

type cortexCommand struct {
	Command []string `arg:"" passthrough:"" help:"Cortex's program and its flags, such as: cortex -config.file=cortex.yaml -config.expand-env"`
}

// Run ends by becoming Cortex, so a supervisor's signals reach that.
func (c cortexCommand) Run(ctx context.Context) error {
	program, err := exec.LookPath(c.Command[0])
	if err != nil {
		return err
	}
	if err := cortex.Prepare(ctx, c.Command[1:], os.Environ(), os.Stderr); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return syscall.Exec(program, c.Command, append(os.Environ(), cortex.Prepared))
}
