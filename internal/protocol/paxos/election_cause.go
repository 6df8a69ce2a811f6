package paxos

import "github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"

// electionCause is the way in which a replica has lost its last leader. It only selects a counter.
type electionCause uint8

const (
	causeOther electionCause = iota
	causeSilence
	causeLinkFailure
	causeHandover
	causeResignation
)

func countElection(counters *nodestate.Counters, cause electionCause) {
	counters.Elections++
	*[...]*uint64{
		causeOther:       &counters.ElectionsAfterOtherCause,
		causeSilence:     &counters.ElectionsAfterSilence,
		causeLinkFailure: &counters.ElectionsAfterLinkFailure,
		causeHandover:    &counters.ElectionsAfterHandover,
		causeResignation: &counters.ElectionsAfterResignation,
	}[cause]++
}
