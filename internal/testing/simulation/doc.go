// Package simulation tests replica.Set, logstore and sidestore together, under
// virtual time, on faultfs over memory. It has no product code.
//
// One goroutine runs a queue of timed events. A seed decides every delay, request
// and fault, so a failing seed replays. The harness stands in for the packages
// node, transport, transfer and placement: it passes envelopes through the real
// codec, and copies payloads from one real side store to another.
//
// The checkers run after every turn of every node, in scripted scenarios too.
// See docs/internals/testing.md.
package simulation
