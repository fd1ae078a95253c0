//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var dayFigure = regexp.MustCompile(`(?m)^day/(terrace|rules)/([0-9.]+) p50=(\S+) p99=(\S+)`)

// The plot's frame, and the latencies in milliseconds at its bottom and top. Both axes are logarithmic.
const (
	left, right, top, bottom = 70.0, 560.0, 40.0, 340.0
	fastest, slowest         = 0.3, 30_000.0
)

// Run draws the median of the runs at each rate. A latency beyond the top is drawn at the top.
func (c plotCommand) Run() error {
	lines, all, err := c.readFigures()
	if err != nil {
		return err
	}
	if len(all) < 2 {
		return errors.New("the files need figures of the day row at two rates or more")
	}
	x := func(rate float64) float64 {
		return left + (right-left)*math.Log(rate/all[0])/math.Log(all[len(all)-1]/all[0])
	}
	y := func(ms float64) float64 {
		return bottom - (bottom-top)*math.Log(min(max(ms, fastest), slowest)/fastest)/math.Log(slowest/fastest)
	}

	fmt.Println(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="-10 0 770 390" font-family="sans-serif" font-size="13">`)
	fmt.Println(`<rect x="-10" width="770" height="390" fill="white"/><text x="70" y="22" font-weight="bold">Dashboard latency against load</text>`)
	for ms := 1.0; ms < slowest; ms *= 10 {
		fmt.Printf(`<path d="M%g %.0fH%g" stroke="#ddd"/><text x="%g" y="%.0f" text-anchor="end">%g ms</text>`+"\n", left, y(ms), right, left-6, y(ms)+4, ms)
	}
	for _, rate := range all {
		fmt.Printf(`<path d="M%.0f %gV%g" stroke="#ddd"/><text x="%.0[1]f" y="%[4]g" text-anchor="middle">%g</text>`+"\n", x(rate), top, bottom, bottom+18, rate)
	}
	fmt.Printf(`<text x="%g" y="%g" text-anchor="middle">queries a second</text>`+"\n", (left+right)/2, bottom+40)
	for i, name := range slices.Sorted(maps.Keys(lines)) {
		style := `stroke="#c2410c"`
		if strings.HasPrefix(name, "terrace") {
			style = `stroke="#0369a1"`
		}
		if strings.HasSuffix(name, "p50") {
			style += ` stroke-dasharray="5 4"`
		}
		var points []string
		for _, rate := range slices.Sorted(maps.Keys(lines[name])) {
			points = append(points, fmt.Sprintf("%.0f,%.0f", x(rate), y(percentile(lines[name][rate], 50))))
		}
		label := strings.NewReplacer("terrace", "Terrace", "rules", "Recording rules").Replace(name)
		fmt.Printf(`<polyline points="%s" fill="none" stroke-width="2" %s/>`+"\n", strings.Join(points, " "), style)
		fmt.Printf(`<path d="M572 %dh24" stroke-width="2" %s/><text x="602" y="%d">%s</text>`+"\n", 50+20*i, style, 54+20*i, label)
	}
	fmt.Println(`</svg>`)
	return nil
}

// readFigures returns the latencies of each line by rate, and all the rates in order.
func (c plotCommand) readFigures() (map[string]map[float64][]float64, []float64, error) {
	lines, rates := map[string]map[float64][]float64{}, map[float64]bool{}
	for _, path := range c.Figures {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		for _, m := range dayFigure.FindAllStringSubmatch(string(text), -1) {
			for i, name := range []string{m[1] + " p50", m[1] + " p99"} {
				for round := range strings.SplitSeq(m[3+i], ",") {
					rate, errRate := strconv.ParseFloat(m[2], 64)
					latency, errLatency := strconv.ParseFloat(round, 64)
					if err := errors.Join(errRate, errLatency); err != nil {
						return nil, nil, fmt.Errorf("%s: %w", path, err)
					}
					rates[rate] = true
					if lines[name] == nil {
						lines[name] = map[float64][]float64{}
					}
					lines[name][rate] = append(lines[name][rate], latency)
				}
			}
		}
	}
	return lines, slices.Sorted(maps.Keys(rates)), nil
}
