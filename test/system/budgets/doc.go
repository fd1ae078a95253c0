// Package budgets tests memory budgets and placements on real processes. It reads what the kernel says that each
// process holds, as well as what the process says itself. The large cases run only with TERRACE_TEST_LONG=1.
package budgets
