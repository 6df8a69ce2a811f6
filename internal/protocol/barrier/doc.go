// Package barrier finds a cut of the commit history that is a prefix of the real-time order (H6). It is a
// deterministic state machine. spec/history/order checks the rule.
//
// A Coordinator asks the Participant on each leader's server to pause new votes and to answer with its
// time. Only when all have answered does each close the highest answer, and resume. So there is an instant
// at which every shard is paused. The votes before it have times up to the cut, and all others higher ones.
//
// A first round pauses nothing. It finds servers that are down or slow, and stale routes, at no cost to commits.
//
// The leader of shard 0 coordinates all barriers, and completes at most one a second. A first round pauses nothing, so
// a server that is down or has lost a shard voids the barrier at no cost. A pause times out after 50 ms plus four times
// that round. The timeout doubles whenever it voids a barrier, up to 1.5 s.
package barrier
