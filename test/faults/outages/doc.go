// Package outages measures what dashboards and pages do through large failures, on real processes in four distant regions.
//
// Each scenario gets a new cluster, with mutual TLS, a bucket, rules and a steady load of dashboards. It fails on a wrong answer,
// a lost sample, a refused request, a page that is missing or false, or summaries that do not become fresh again.
// It prints its other targets beside what it measured, since those depend on the machine. It needs Linux, root and four cores.
package outages
