// Package histograms sends seeded, random, valid native histograms through every tier of a cluster, and compares
// the answers from summaries and from raw with those of the Prometheus engine.
package histograms
