package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// configFile is a YAML file whose keys are flag names. A flag on the command line wins.
type configFile struct {
	// pairs alternate keys and values.
	pairs []*yaml.Node
}

func loadConfig(r io.Reader) (kong.Resolver, error) {
	var document yaml.Node
	if err := textfile.DecodeYAML(r, &document); err != nil {
		return nil, fmt.Errorf("config file: %w", err)
	}
	if len(document.Content) == 0 {
		return &configFile{}, nil
	}
	// Decoding into a map is what finds a repeated key, or a file that is no mapping.
	if err := document.Decode(new(map[string]yaml.Node)); err != nil {
		return nil, fmt.Errorf("config file: it must be lines of key: value: %w", err)
	}
	return &configFile{pairs: document.Content[0].Content}, nil
}

func (c *configFile) Validate(*kong.Application) error { return nil }

func (c *configFile) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, _ error) {
	seen := map[string]bool{}
	for pair := range slices.Chunk(c.pairs, 2) {
		key, node := pair[0], pair[1]
		name := strings.ReplaceAll(key.Value, "_", "-")
		if !slices.ContainsFunc(ctx.Flags(), func(f *kong.Flag) bool { return f.Name == name }) {
			return nil, fmt.Errorf("config file, line %d: unknown key %q; the keys are the flags of terrace %s", key.Line, key.Value, ctx.Command())
		}
		if seen[name] {
			return nil, fmt.Errorf("config file, line %d: %s is given twice", key.Line, name)
		}
		seen[name] = true
		if name != flag.Name || node.ShortTag() == "!!null" {
			continue
		}
		values, err := valuesOf(node, flag)
		if err != nil {
			return nil, fmt.Errorf("config file, line %d: %s does not take a value of this form; see --help", key.Line, key.Value)
		}
		value = strings.Join(values, ",")
	}
	return value, nil
}

// valuesOf returns a value as it would be written on the command line.
func valuesOf(node *yaml.Node, flag *kong.Flag) (values []string, err error) {
	switch {
	case node.Kind == yaml.MappingNode && flag.IsMap():
		for pair := range slices.Chunk(node.Content, 2) {
			values = append(values, pair[0].Value+"="+pair[1].Value)
		}
	case node.ShortTag() == "!!seq" && (flag.IsSlice() || flag.IsMap()):
		err = node.Decode(&values)
	default:
		values = []string{""}
		err = node.Decode(&values[0])
	}
	return values, err
}
