package launch

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// maxExpansion bounds what one pattern stands for.
const maxExpansion = 200_000

var (
	braces      = regexp.MustCompile(`\{([^{}]*)\}`)
	numberRange = regexp.MustCompile(`^(\d{1,9})\.\.(\d{1,9})$`)
)

// expand returns the texts that a pattern stands for, as a shell would: web{08..10} and {a,b}.example.
// Its errors show only the part in braces, since the rest may hold a password.
func expand(pattern string) ([]string, error) {
	const longest = 1024
	if len(pattern) > longest {
		return nil, fmt.Errorf("it is longer than %d bytes", longest)
	}
	texts, done := []string{""}, 0
	for _, at := range braces.FindAllStringSubmatchIndex(pattern, -1) {
		choices, err := choicesOf(pattern[at[2]:at[3]])
		if err != nil {
			return nil, err
		}
		if len(texts)*len(choices) > maxExpansion {
			return nil, fmt.Errorf("it stands for more than %d names", maxExpansion)
		}
		longer := make([]string, 0, len(texts)*len(choices))
		for _, text := range texts {
			for _, choice := range choices {
				longer = append(longer, text+pattern[done:at[0]]+choice)
			}
		}
		texts, done = longer, at[1]
	}
	for i := range texts {
		texts[i] += pattern[done:]
	}
	return texts, nil
}

func choicesOf(inner string) (choices []string, _ error) {
	ends := numberRange.FindStringSubmatch(inner)
	if ends == nil {
		choices = strings.Split(inner, ",")
		if len(choices) < 2 {
			return nil, fmt.Errorf("{%.40s} is neither a range like {1..20} nor a list like {a,b}", inner)
		}
		for i := range choices {
			choices[i] = strings.TrimSpace(choices[i])
		}
		return choices, nil
	}
	first, _ := strconv.Atoi(ends[1]) // both are at most nine digits
	last, _ := strconv.Atoi(ends[2])
	if last < first || last-first >= maxExpansion {
		return nil, fmt.Errorf("{%s} must count upwards, through at most %d numbers", inner, maxExpansion)
	}
	for n := first; n <= last; n++ {
		choices = append(choices, fmt.Sprintf("%0*d", len(ends[1]), n))
	}
	return choices, nil
}
