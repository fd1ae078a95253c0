package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/internal/launch"
)

// settingsOf returns the flags of the selected command that a resumed cluster keeps. Those tagged once ask for something
// to be done, so they are not among them. Any other flag is, which leaves no new one to be forgotten.
func settingsOf(command *kong.Context) []*kong.Flag {
	return slices.DeleteFunc(slices.Clone(command.Selected().Flags), func(f *kong.Flag) bool { return f.Tag.Has("once") })
}

// resume gives each setting its saved value, unless the command line or the environment gives it another.
func resume(command *kong.Context, saved launch.Settings) error {
	for _, flag := range settingsOf(command) {
		given := slices.ContainsFunc(command.Path, func(p *kong.Path) bool { return p.Flag == flag }) ||
			slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
		if value, ok := saved[flag.Name]; ok && !given {
			if err := json.Unmarshal(value, flag.Target.Addr().Interface()); err != nil {
				return fmt.Errorf("the saved value of --%s: %w; give the flag to replace it", flag.Name, err)
			}
		}
	}
	return nil
}

// settings returns the present value of each setting that has one.
func settings(command *kong.Context) (_ launch.Settings, err error) {
	values := launch.Settings{}
	for _, flag := range settingsOf(command) {
		if !flag.Target.IsZero() || flag.HasDefault {
			values[flag.Name], err = json.Marshal(flag.Target.Interface())
			if err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}
