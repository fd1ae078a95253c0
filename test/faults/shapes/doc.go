// Package shapes crosses the shapes of a request with the states of an engine, and has the fleet's checker judge each answer.
//
// The history checker meets a rare pair, such as a range that ends in the future while a hole is being filled, once in many runs.
// Here the code of the API and of queries is real, and the summaries and the store are put into each state directly.
package shapes
