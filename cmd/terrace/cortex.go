package main

import (
	"context"
	"os"

	"github.com/pellucid-freight/terrace/internal/platform/cortex"
)

type cortexCommand struct {
	Command []string `arg:"" passthrough:"" help:"Cortex's program and its flags, such as: cortex -config.file=cortex.yaml -config.expand-env"`
}

func (c cortexCommand) Run(ctx context.Context) error { return cortex.Start(ctx, c.Command, os.Stderr) }
