package main

// Mutation is a set of deviations from the protocol. Each one must produce a counterexample.
type Mutation uint64

const (
	noSeal Mutation = 1 << iota
	actOnUnchosenRevoke
	actOnUnchosenSeal
	actOnUnchosenProbeAbort
	ackUnchosenVote
	noWatermark
	unchosenWatermark
	noLowWatermark
	resendPrepare
	refuseAppendedVote
	commitAfterRevoke
	revokeAfterSeal
	noRevoke
	logAbortBelowLowWatermark
	answerUnchosenLowWatermark
	decideAbortOnExpired
	waitOnExpired
	forgetCommitAboveLowWatermark
	decideOnce
	ignoreAbortWithoutRecord
	sealAfterRevoke
	sealWithoutRecord
	skipRecheckAfterWait
	ignoreRunInDecide
	ignoreRunInRevoke
	ignoreRunInAnswers
	waitOnOtherRun
	answerUnchosenVote
	concludeFromAnyExpired
	dropUnacknowledged
	concludeAfterRetention
	unloggedRetention
	resolveAfterAcknowledging
	concludeFromAllPrepared
	sessionServerPreparesAll
	prepareSessionServerShardsAgain
	repeatForward
	refuseWithoutDecide
	abortOnSilentCoordinator
	firstKnowsOnePeer
	forgetWithoutFirst
	sealAmongPeers
	forgetWithoutCoordinator
	commitOthersFirst
)

// sessionServerMutations are the mutations that need Model.SessionServerShards.
const sessionServerMutations = sessionServerPreparesAll | prepareSessionServerShardsAgain | repeatForward | refuseWithoutDecide | abortOnSilentCoordinator

// retentionMutations are the mutations that need Model.Retention.
const retentionMutations = concludeFromAnyExpired | dropUnacknowledged | concludeAfterRetention |
	unloggedRetention | resolveAfterAcknowledging | concludeFromAllPrepared

const wideMutations = firstKnowsOnePeer | forgetWithoutFirst | sealAmongPeers | forgetWithoutCoordinator | commitOthersFirst

// Mutant is a mutation with a number of runs and a property that expose it.
type Mutant struct {
	Name     string
	Mutation Mutation
	Runs     int
	Property string
	Summary  string
}

var mutants = []Mutant{
	{"no-seal", noSeal, 1, "atomicity", "recovery commits as soon as all answer prepared"},
	{"act-on-unchosen-revoke", actOnUnchosenRevoke, 1, "atomicity", "a Revoke takes effect when appended"},
	{"act-on-unchosen-seal", actOnUnchosenSeal, 1, "atomicity", "a Seal is reported when appended"},
	{"act-on-unchosen-probe-abort", actOnUnchosenProbeAbort, 1, "atomicity", "a probe-abort is reported when appended"},
	{"ack-unchosen-vote", ackUnchosenVote, 1, "atomicity", "a vote is reported to the coordinator when appended"},
	{"no-watermark", noWatermark, 1, "atomicity", "a commit record is dropped without waiting for the watermarks"},
	{"unchosen-watermark", unchosenWatermark, 1, "atomicity", "the watermark counts decisions that are only applied"},
	{"no-floor", noLowWatermark, 1, "atomicity", "records are dropped without a low watermark"},
	{"resend-prepare", resendPrepare, 1, "atomicity", "Prepare is sent twice, and an unlogged refusal is still final"},
	{"refuse-appended-vote", refuseAppendedVote, 1, "atomicity", "a leader that steps down refuses a Prepare whose vote it appended"},
	{"commit-after-revoke", commitAfterRevoke, 1, "atomicity", "the coordinator commits on late votes after sending Revoke"},
	{"revoke-after-seal", revokeAfterSeal, 1, "atomicity", "a sealed shard accepts Revoke"},
	{"no-revoke", noRevoke, 1, "dead-shard", "plain Paxos Commit"},
	{"log-abort-below-floor", logAbortBelowLowWatermark, 1, "client", "a shard with no record logs an abort even at or below its low watermark"},
	{"answer-unchosen-floor", answerUnchosenLowWatermark, 1, "atomicity", "expired is answered before the low watermark is chosen"},
	{"decide-abort-on-expired", decideAbortOnExpired, 1, "agreement", "a recoverer turns expired into Decide(abort)"},
	{"wait-on-expired", waitOnExpired, 1, "release", "a participant learns nothing from expired"},
	{"forget-commit-above-floor", forgetCommitAboveLowWatermark, 2, "atomicity", "a commit record is dropped before the low watermark passes it"},
	{"decide-once", decideOnce, 1, "dead-shard", "the coordinator stops once a leader has received Decide"},
	{"ignore-abort-without-record", ignoreAbortWithoutRecord, 1, "dead-shard", "Decide(abort) that overtakes Prepare is acknowledged and dropped"},
	{"seal-after-revoke", sealAfterRevoke, 1, "atomicity", "Seal overwrites an abort"},
	{"seal-without-record", sealWithoutRecord, 1, "client", "Seal is logged at a shard with no record"},
	{"skip-recheck-after-wait", skipRecheckAfterWait, 1, "atomicity", "a Prepare is checked against the record only before it waits for a lock"},
	{"ignore-run-in-decide", ignoreRunInDecide, 2, "atomicity", "Decide applies to another run's vote"},
	{"ignore-run-in-revoke", ignoreRunInRevoke, 2, "atomicity", "Revoke applies to another run's vote"},
	{"ignore-run-in-answers", ignoreRunInAnswers, 2, "atomicity", "recovery does not compare runs"},
	{"wait-on-other-run", waitOnOtherRun, 2, "release", "recovery compares runs but does not abort on a mismatch"},
	{"answer-unchosen-vote", answerUnchosenVote, 2, "atomicity", "Probe is answered from a vote that is not chosen"},
	{"conclude-from-any-expired", concludeFromAnyExpired, 1, "resolve", "Resolve reports not committed when any participant answers expired"},
	{"drop-unacknowledged", dropUnacknowledged, 1, "resolve", "the first participant drops a commit record that is not acknowledged"},
	{"conclude-after-retention", concludeAfterRetention, 1, "resolve", "Resolve reports not committed after the retention period"},
	{"unlogged-retention", unloggedRetention, 1, "resolve", "the end of retention is read from the leader's clock instead of the log"},
	{"resolve-after-acknowledging", resolveAfterAcknowledging, 1, "resolve", "a client resolves an attempt that it has acknowledged"},
	{"conclude-from-all-prepared", concludeFromAllPrepared, 1, "resolve", "Resolve reports committed when all answer prepared"},
	{"home-prepares-all", sessionServerPreparesAll, 1, "atomicity", "the session server leaves no Prepare to the coordinator"},
	{"prepare-home-shards-again", prepareSessionServerShardsAgain, 1, "atomicity", "the coordinator does not skip the session server's shards"},
	{"repeat-forward", repeatForward, 1, "client", "the session server forwards an attempt twice"},
	{"refuse-without-decide", refuseWithoutDecide, 1, "dead-shard", "a coordinator that lacks a route sends no Decide"},
	{"abort-on-silent-coordinator", abortOnSilentCoordinator, 1, "client", "the session server reports an unanswered forward as aborted"},
	{"first-knows-one-peer", firstKnowsOnePeer, 1, "atomicity", "the first participant of a wide attempt has a short list too"},
	{"forget-without-first", forgetWithoutFirst, 1, "atomicity", "a participant of a wide attempt drops its record before the first has decided"},
	{"seal-among-peers", sealAmongPeers, 1, "atomicity", "a participant of a wide attempt seals and commits with the first alone"},
	{"forget-without-coordinator", forgetWithoutCoordinator, 1, "dead-shard", "a participant of a wide attempt drops an outcome that the coordinator does not know"},
	{"commit-others-first", commitOthersFirst, 1, "dead-shard", "recovery commits a participant of a wide attempt before the first"},
}
