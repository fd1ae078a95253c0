package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// syntaxError is a file that is not text, or not valid JSON or YAML.
type syntaxError struct{ error }

// readText returns the text so far along with an error.
func readText(file io.Reader) (string, error) {
	text, err := textfile.Read(file, maxFileBytes)
	if errors.Is(err, textfile.ErrTooLarge) {
		err = syntaxError{fmt.Errorf("the file is larger than %d MiB: split it", maxFileBytes>>20)}
	}
	return text, err
}

// parseDocuments parses JSON, or the documents of a YAML file.
func parseDocuments(text string) ([]value, error) {
	var notJSON error
	// YAML's parser refuses some valid JSON, such as that indented with tabs.
	if start := strings.TrimSpace(text); strings.HasPrefix(start, "{") || strings.HasPrefix(start, "[") {
		notJSON = json.Unmarshal([]byte(text), new(json.RawMessage))
		if notJSON == nil {
			p := jsonParser{Decoder: json.NewDecoder(strings.NewReader(text)), text: text, line: 1}
			p.UseNumber()
			return []value{{p.parse()}}, nil
		}
	}
	documents, err := parseYAML(text)
	if syntax, ok := errors.AsType[*json.SyntaxError](notJSON); ok && (err != nil || strings.Contains(text, `"expr"`)) {
		err = fmt.Errorf("line %d: invalid JSON: %w", 1+strings.Count(text[:syntax.Offset], "\n"), notJSON)
	}
	if err != nil {
		return nil, syntaxError{err}
	}
	return documents, nil
}

func parseYAML(text string) ([]value, error) {
	var documents []value
	decoder := yaml.NewDecoder(strings.NewReader(text))
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			return documents, nil
		}
		if err == nil {
			// Decoding refuses repeated keys, and aliases that loop or multiply without bound.
			err = document.Decode(new(any))
		}
		if err != nil {
			return nil, fmt.Errorf("invalid YAML: %s%s", strings.TrimPrefix(err.Error(), "yaml: "), textfile.LikelyCause(text))
		}
		for _, root := range document.Content {
			documents = append(documents, value{root})
		}
	}
}

// jsonParser turns valid JSON into YAML's tree, which has line numbers.
type jsonParser struct {
	*json.Decoder
	text         string
	offset, line int
}

func (p *jsonParser) parse() *yaml.Node {
	token, _ := p.Token()
	end := int(p.InputOffset())
	p.line, p.offset = p.line+strings.Count(p.text[p.offset:end], "\n"), end
	node := &yaml.Node{Kind: yaml.ScalarNode, Line: p.line}
	switch token := token.(type) {
	case json.Delim:
		node.Kind = yaml.MappingNode
		if token == '[' {
			node.Kind = yaml.SequenceNode
		}
		for p.More() {
			node.Content = append(node.Content, p.parse())
		}
		_, _ = p.Token()
	case string:
		node.Tag, node.Value = "!!str", token
	case nil:
		node.Tag = "!!null"
	default:
		node.Value = fmt.Sprint(token)
	}
	return node
}

// value is part of a document. The zero value is absent, and asking it for anything gives nothing.
type value struct{ node *yaml.Node }

func valueOf(node *yaml.Node) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node}
}

func (v value) isMap() bool  { return v.node != nil && v.node.Kind == yaml.MappingNode }
func (v value) isList() bool { return v.node != nil && v.node.Kind == yaml.SequenceNode }
func (v value) isNull() bool { return v.node == nil || v.node.Tag == "!!null" }
func (v value) isTrue() bool { return strings.EqualFold(v.text(), "true") }

func (v value) line() int {
	if v.node == nil {
		return 0
	}
	return v.node.Line
}

// text returns a scalar as it was written.
func (v value) text() string {
	if v.isNull() {
		return ""
	}
	return v.node.Value
}

// number returns the whole part of a count, which generators also write as 500.0 or 5e2. It is 0 for anything else.
func (v value) number() int64 {
	if n, err := strconv.ParseFloat(strings.TrimSpace(v.text()), 64); err == nil && n >= 1 && n <= math.MaxInt32 {
		return int64(n)
	}
	return 0
}

func (v value) items() []value {
	if !v.isList() {
		return nil
	}
	items := make([]value, len(v.node.Content))
	for i, node := range v.node.Content {
		items[i] = valueOf(node)
	}
	return items
}

// list returns a list's items, and takes anything else as a list of one.
func (v value) list() []value {
	if v.isList() || v.isNull() {
		return v.items()
	}
	return []value{v}
}

type entry struct{ key, value value }

// entries returns a map's own entries, then those that it merges in with "<<" and does not have.
func (v value) entries() []entry {
	if !v.isMap() {
		return nil
	}
	var own, merged []entry
	for i := 0; i+1 < len(v.node.Content); i += 2 {
		e := entry{valueOf(v.node.Content[i]), valueOf(v.node.Content[i+1])}
		if e.key.node.Tag != "!!merge" {
			own = append(own, e)
			continue
		}
		for _, other := range e.value.list() {
			merged = append(merged, other.entries()...)
		}
	}
	for _, e := range merged {
		if find(own, e.key.text()).node == nil {
			own = append(own, e)
		}
	}
	return own
}

func find(entries []entry, key string) value {
	for _, e := range entries {
		if e.key.text() == key {
			return e.value
		}
	}
	return value{}
}

func (v value) values() []value {
	var values []value
	for _, e := range v.entries() {
		values = append(values, e.value)
	}
	return values
}

func (v value) get(path ...string) value {
	for _, key := range path {
		v = find(v.entries(), key)
	}
	return v
}

func (v value) has(key string) bool { return v.get(key).node != nil }

func (v value) errorf(format string, args ...any) error {
	return fmt.Errorf("line %d: %s", v.line(), fmt.Sprintf(format, args...))
}
