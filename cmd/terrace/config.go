package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// config is a YAML file whose keys are flag names. A flag on the command line wins.
type config struct {
	// pairs alternate keys and values.
	pairs []*yaml.Node
}

func loadConfig(r io.Reader) (kong.Resolver, error) {
	var document yaml.Node
	if err := yaml.NewDecoder(r).Decode(&document); errors.Is(err, io.EOF) {
		return &config{}, nil
	} else if err != nil {
		return nil, fmt.Errorf("config file: %w", err)
	}
	// Decoding into a map is what finds a repeated key, or a file that is no mapping.
	if err := document.Decode(new(map[string]yaml.Node)); err != nil {
		return nil, fmt.Errorf("config file: %w", err)
	}
	return &config{pairs: document.Content[0].Content}, nil
}

func (c *config) Validate(*kong.Application) error { return nil }

func (c *config) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, _ error) {
	for pair := range slices.Chunk(c.pairs, 2) {
		key, node := pair[0], pair[1]
		name := strings.ReplaceAll(key.Value, "_", "-")
		if !slices.ContainsFunc(ctx.Flags(), func(f *kong.Flag) bool { return f.Name == name }) {
			return nil, fmt.Errorf("config file, line %d: unknown key %q; the keys are the flags of terrace %s", key.Line, key.Value, ctx.Command())
		}
		if name != flag.Name {
			continue
		}
		values := []string{node.Value}
		if node.Kind != yaml.ScalarNode {
			if err := node.Decode(&values); err != nil {
				return nil, fmt.Errorf("config file, line %d: %s takes a value or a list of values", key.Line, key.Value)
			}
		}
		value = strings.Join(values, ",")
	}
	return value, nil
}
