// Package ecosystem tests Terrace with the programs around it: senders, query clients and rule evaluators.
// The tests that build those programs run only with TERRACE_TEST_LONG=1.
package ecosystem
