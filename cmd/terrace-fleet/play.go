package main

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/script"
)

type playCommand struct {
	Kit      string        `required:"" type:"existingdir" help:"Folder with script.yaml, fleet.yaml and any certs."`
	Machine  string        `help:"This machine's name in fleet.yaml, or driver. The default plays all machines here."`
	Data     string        `required:"" type:"path" help:"Folder for what the nodes write. Each machine gets a folder in it."`
	Out      string        `required:"" type:"path" help:"Folder for what the report needs. Each machine gets a folder in it."`
	Patience time.Duration `default:"30m" help:"Longest time for a step. One that is only waiting can then be given again."`
	Steps    []string      `arg:"" optional:"" help:"Steps to play in turn. The default is a whole run, which needs all machines here."`
}

func (c *playCommand) Run(ctx context.Context) (err error) {
	kit, err := script.ReadKit(c.Kit)
	if err != nil {
		return err
	}
	if len(c.Steps) == 0 {
		if c.Machine != "" {
			return errors.New("machines must begin each step together: name one")
		}
		c.Steps = slices.DeleteFunc(script.Steps(), func(step string) bool { return script.NeedsOperator(step) || step == "stop" })
		defer func() { err = errors.Join(err, c.play(context.WithoutCancel(ctx), kit, "stop")) }()
	}
	for _, step := range c.Steps {
		err = c.play(ctx, kit, step)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *playCommand) play(ctx context.Context, kit *script.Kit, step string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	names := []string{c.Machine}
	if c.Machine == "" {
		log.Print(step)
		names = kit.Machines()
	}
	ctx, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	var playing sync.WaitGroup
	errs := make([]error, len(names))
	for i, name := range names {
		m := script.Machine{Kit: kit, Name: name, Bin: filepath.Dir(self), Data: filepath.Join(c.Data, name), Out: filepath.Join(c.Out, name), Output: os.Stdout}
		playing.Go(func() { errs[i] = m.Play(ctx, step) })
	}
	playing.Wait()
	return errors.Join(errs...)
}

type reportCommand struct {
	check.Options `embed:""`
	Kit           string   `required:"" type:"existingdir" help:"The folder that was played."`
	Folders       []string `arg:"" type:"existingdir" help:"Each machine's folder from --out."`
}

func (c *reportCommand) Run(ctx context.Context) error {
	kit, err := script.ReadKit(c.Kit)
	if err != nil {
		return err
	}
	return kit.Report(ctx, c.Folders, c.Options, os.Stdout)
}
