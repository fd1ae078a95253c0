// Package textfile reads the files that people write by hand.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrTooLarge is wrapped by the error for a file past its limit.
var ErrTooLarge = errors.New("the file is too large")

// Read returns UTF-8 text, or UTF-16 that has a byte order mark, without the mark.
// With an error, it returns the text so far.
func Read(file io.Reader, limit int) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(encoding.UTF8Validator)), int64(limit)+1))
	switch {
	case errors.Is(err, encoding.ErrInvalidUTF8):
		err = fmt.Errorf("line %d is not UTF-8: save the file as UTF-8", 1+strings.Count(string(text), "\n"))
	case len(text) > limit:
		err = fmt.Errorf("%w: the limit is %d MiB", ErrTooLarge, limit>>20)
	}
	return string(text), err
}

// MaxSettingsBytes bounds a config, fleet or topology file.
const MaxSettingsBytes = 8 << 20

// rewordings replace the library's messages, which name Go's types.
var rewordings = []struct {
	from *regexp.Regexp
	to   string
}{
	{regexp.MustCompile(`field (.*) not found in type .*`), `unknown key "$1"`},
	{regexp.MustCompile(`cannot unmarshal !!seq into string`), "a list where one value is wanted; if it takes several, put commas between them"},
	{regexp.MustCompile(`cannot unmarshal !!seq into (struct|map|\w+\.).*`), "a list where keys are wanted"},
}

const noBreakSpace = "\u00a0"

func explain(wrong *yaml.TypeError, text string) error {
	message := strings.Join(wrong.Errors, "\n")
	for _, r := range rewordings {
		message = r.from.ReplaceAllString(message, r.to)
	}
	if strings.Contains(text, noBreakSpace) {
		message += LikelyCause(noBreakSpace)
	}
	return errors.New(message)
}

// DecodeYAML reads one YAML document into a value, which an empty file leaves as it is. An unknown key is an error.
func DecodeYAML[T any](file io.Reader, into *T) error {
	text, err := Read(file, MaxSettingsBytes)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	err = decoder.Decode(into)
	if wrong, ok := errors.AsType[*yaml.TypeError](err); ok {
		return explain(wrong, text)
	}
	if err == nil {
		err = readToEnd(decoder)
	}
	if errors.Is(err, io.EOF) {
		return nil
	} else if strings.HasPrefix(err.Error(), "yaml: ") {
		return fmt.Errorf("%w%s", err, LikelyCause(text))
	}
	return err
}

var errSecondDocument = errors.New("begins a second YAML document; put all keys in one")

// readToEnd returns io.EOF if no further document follows. A file may end in a line of dashes, which begins an empty one.
func readToEnd(decoder *yaml.Decoder) error {
	for {
		var next yaml.Node
		err := decoder.Decode(&next)
		if err != nil {
			return err
		}
		if next.Content[0].Tag != "!!null" {
			return fmt.Errorf("line %d %w", next.Line, errSecondDocument)
		}
	}
}

// CheckOneDocument is for a file that Prometheus's loader reads, which would pass over a second YAML document.
// It leaves all other faults to that loader.
func CheckOneDocument(path string) error {
	text, _ := os.ReadFile(path)
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	err := decoder.Decode(&yaml.Node{})
	if err == nil {
		err = readToEnd(decoder)
	}
	if errors.Is(err, errSecondDocument) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// LikelyCause says, in brackets, what a YAML parser's own messages do not.
func LikelyCause(text string) string {
	for _, c := range [][2]string{
		{"\n```", "remove the Markdown fence"}, {"\n//", "// does not start a comment in YAML or JSON"},
		{"\x00", "the file seems to be UTF-16: save it as UTF-8"},
		{noBreakSpace, "the file has a no-break space: use ordinary spaces"}, {"\n\t", "indent with spaces, not tabs"},
		{"{{", "render templates first"}, {"expr: {", `put quotes around an expr that starts with "{"`},
	} {
		if strings.Contains("\n"+text, c[0]) {
			return " (" + c[1] + ")"
		}
	}
	return ""
}

// ByteSize is a size in bytes that is written like 48MiB.
type ByteSize int64

// UnmarshalYAML implements yaml.Unmarshaler.
func (b *ByteSize) UnmarshalYAML(value *yaml.Node) error {
	n, err := humanize.ParseBytes(value.Value)
	// The library drops commas, and so would read 1,5GiB as 15GiB.
	if err != nil || n == 0 || n > 1<<50 || strings.Contains(value.Value, ",") {
		return fmt.Errorf("line %d: %.40q is no size from 1B to 1PiB; write one like 48MiB or 1.5GiB", value.Line, value.Value)
	}
	*b = ByteSize(n)
	return nil
}

// Count is a whole number, in quotes or not. The YAML library would read 1.5 as 1, 250.000 as 250, and 0100 as 64.
type Count int

// UnmarshalYAML implements yaml.Unmarshaler. The library does not call it for a blank value.
func (c *Count) UnmarshalYAML(value *yaml.Node) error {
	digits := strings.ReplaceAll(value.Value, "_", "")
	power, err := strconv.ParseFloat(digits, 64)
	if err == nil && strings.ContainsAny(digits, "eE") { // Helm writes large numbers so.
		digits = strconv.FormatFloat(power, 'f', -1, 64)
	}
	n, err := strconv.Atoi(digits)
	if err != nil {
		return fmt.Errorf("line %d: %.40q is no whole number", value.Line, value.Value)
	}
	*c = Count(n)
	return nil
}

// CountOf reads a Count that must not be blank. It is 0 for the zero node, which stands for a key that is left out.
func CountOf(value yaml.Node) (int64, error) {
	var count Count
	switch {
	case value.IsZero():
		return 0, nil
	case value.ShortTag() == "!!null":
		return 0, fmt.Errorf("line %d: a number is missing, or has commas in it", value.Line)
	}
	err := value.Decode(&count)
	return int64(count), err
}
