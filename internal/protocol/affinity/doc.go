// Package affinity is automatic placement: it moves objects that are used together into one group.
//
// A front end samples its transactions on several shards, and asks their leaders for each object's group, rate
// and candidates (Placer). It decides which objects move (policy), stores the new candidates at the leaders
// (UsageTable), and commits the moves in batches (moveQueue). An object that a commit links to a placed one
// moves in that commit (Join). All of that state is statistics in memory. Losing
// any of it only delays a move, and a move is an ordinary attempt, so no safety rule depends on this package.
//
// # Steps
//
//  1. A front end samples its commits and views on several shards: one in 128, and nearly all while samples keep
//     finding locality.
//  2. It asks their leaders for each object's group, rate and two candidate groups. An object without a group has that
//     of its key's hash.
//  3. A candidate's score grows with each consecutive sample that has it, and falls with the object's transactions on
//     one shard. At a threshold the object moves, towards the hotter or larger group. Each return to its previous group
//     doubles the threshold. An object without a group that a contended object's batches write needs only the lowest
//     threshold.
//  4. A group that is far busier than an object is shared, and does not attract it. Neither does one on an overloaded
//     shard. In a batch, only the contended object attracts, even an element whose container is elsewhere. No other
//     sample moves the objects that batches write.
//     Changed entries that lie with a group because of their value cannot move. That group is preferred to all others,
//     and attracts even a contended object.
//  5. Moves commit in batches of up to 64, at the lowest priority. A front end moves at most 1.25 objects for each
//     extra shard that its clients touch, and 10,000 a second. Moves are background work. A contended object's
//     companions go first, in one attempt. A sequencer's batch carries the moves of its own objects.
//  6. A join needs no sample: the front end adds a group change to the client's own commit. It applies to a new object
//     that the commit links with placed objects of one shard, and to an element that it links both ways to a container
//     in another group. No shard takes more than 1/64 of the joins, or four times its share; at its own leader, up to
//     1/8 of those with a changed anchor. A commit under an advisory lock has none, so its elements follow after a
//     sample. If a shard is unavailable, the next attempt has none either.
//
// An import finds groups itself (admin/bulk/link_graph.go): the small connected components of its references. The
// anchor is an object that is only referred to, or else the only one that nothing refers to, or else the most linked.
// Its group changes apply only to objects without a group.
package affinity
