//go:build linux

package main

import (
	"slices"
	"strconv"
	"strings"
	"sync"
)

// figures gathers the rounds of each figure into one line, such as "day/terrace/500 p99=18.2,16.6 n=10063".
type figures struct {
	mu    sync.Mutex
	lines []*line
}

type line struct {
	name   string
	keys   []string
	values map[string][]string
}

// counts are the fields that are added up over the rounds.
var counts = []string{"n", "bad", "raw", "answered", "failed"}

func (f *figures) add(name, fields string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.lines, func(l *line) bool { return l.name == name })
	if i < 0 {
		i, f.lines = len(f.lines), append(f.lines, &line{name: name, values: map[string][]string{}})
	}
	l := f.lines[i]
	for field := range strings.FieldsSeq(fields) {
		key, value, _ := strings.Cut(field, "=")
		if l.values[key] == nil {
			l.keys = append(l.keys, key)
		}
		l.values[key] = append(l.values[key], value)
	}
}

func (f *figures) String() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var text strings.Builder
	for _, l := range f.lines {
		text.WriteString(l.name)
		for _, key := range l.keys {
			value := strings.Join(l.values[key], ",")
			if slices.Contains(counts, key) {
				sum := 0
				for _, v := range l.values[key] {
					n, _ := strconv.Atoi(v) // This program printed it.
					sum += n
				}
				value = strconv.Itoa(sum)
			}
			text.WriteString(" " + key + "=" + value)
		}
		text.WriteString("\n")
	}
	return text.String()
}
