package importer

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
)

// maxUnpackedBytes bounds what all the encoded files within others may grow to.
const maxUnpackedBytes = 8 * maxFileBytes

// listKey matches the keys that queries are listed under. Other programs' settings have an "expr" too.
var listKey = regexp.MustCompile(`\b(groups|panels|rows|elements|queries)["']?\s*:`)

// readOperatorDashboard reads a GrafanaDashboard of the Grafana operator.
func (r *reader) readOperatorDashboard(d value) error {
	spec := d.get("spec")
	if !spec.has("json") && !spec.has("gzipJson") {
		r.note(d, "skipped GrafanaDashboard %q: its queries are not in this file", d.get("metadata", "name").text())
	}
	return r.readEmbedded([]entry{{value: spec.get("json")}}, []entry{{value: spec.get("gzipJson")}})
}

// readEmbedded reads files that are strings in a Kubernetes object, as they are or in base64.
// Most such strings are other programs' settings, and are passed over.
func (r *reader) readEmbedded(plain, encoded []entry) error {
	result, outer, object := errUnrelated, r.file, r.object
	defer func() { r.file, r.object = outer, object }()
	for i, named := range append(plain, encoded...) {
		file, entryName := named.value, outer+"#"+path.Join(object, named.key.text())
		text, err := file.text(), error(nil)
		if i >= len(plain) {
			text, err = r.unpack(text)
		}
		hasQueries := exprKey.MatchString(text) && (listKey.MatchString(text) || ruleKey.MatchString(text)) || groupsStart.MatchString(text)
		if err == nil {
			if !hasQueries && !strings.Contains(text, "datasources") && !strings.Contains(strings.ToLower(text), "librarypanel") {
				r.noteSkippedEntry(entryName, text)
				continue
			}
			r.file = fmt.Sprintf("%s:%d", outer, file.line())
			r.object = path.Join(object, named.key.text())
			err = r.readDocuments(text)
			if err != nil {
				r.noteSkippedEntry(entryName, text)
			}
			if err != nil && !hasQueries {
				continue
			}
		}
		if err == nil {
			result = nil
		} else if !errors.Is(err, errUnrelated) {
			return fmt.Errorf("the text that starts at line %d: %w", file.line(), err)
		}
	}
	return result
}

// noteSkippedEntry leaves out a rule file that has no rules.
func (r *reader) noteSkippedEntry(name, text string) {
	if r.options.Evaluate && strings.Contains(text, "groups") {
		documents, err := parseDocuments(text)
		if err == nil && slices.ContainsFunc(documents, func(d value) bool { return d.has("groups") }) {
			return
		}
	}
	r.noteSkipped(name, text)
}

// unpack decodes base64, and then gzip if that is what it holds.
func (r *reader) unpack(encoded string) (string, error) {
	data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(encoded), ""))
	if err == nil && bytes.HasPrefix(data, []byte("\x1f\x8b")) {
		var packed io.Reader
		packed, err = gzip.NewReader(bytes.NewReader(data))
		if err == nil {
			data, err = io.ReadAll(io.LimitReader(packed, maxFileBytes+1))
		}
	}
	if err != nil {
		return "", fmt.Errorf("it cannot be unpacked: %w", err)
	}
	r.unpacked += len(data)
	if len(data) > maxFileBytes || r.unpacked > maxUnpackedBytes {
		return "", fmt.Errorf("unpacked, it is larger than %d MiB, or all such texts are larger than %d MiB", maxFileBytes>>20, maxUnpackedBytes>>20)
	}
	// What is not text, such as a key store, holds no queries.
	text, err := readText(bytes.NewReader(data))
	if err != nil && !exprKey.MatchString(text) {
		return "", nil
	}
	return text, err
}
