package main

import (
	"fmt"
	"strings"
)

const (
	maxShards = 3
	maxRuns   = 2
	maxSuffix = 7 // a search that needs more is reported as incomplete
)

// State is the global state for one attempt ID.
type State struct {
	Shards [maxShards]Shard
	Runs   [maxRuns]Run

	Acknowledged bool // the client has learned the outcome and told the first participant
	// HasOutlastedRetention is set once a shard has dropped a record that it retained for the coordinator; see wide.go.
	HasOutlastedRetention bool
}

// Run is one coordinator run.
type Run struct {
	Decision   Outcome // the coordinator's; recovery's outcome is derived from Shard.Answers
	RevokeSent bool
	Applied    Outcome // history variable: every outcome that a shard applied to a vote of this run

	Forwards      uint8 // in flight from the session server; see home.go
	AwaitsForward bool  // the coordinator does not know the attempt yet
}

// Outcome is a set, so that a conflict is representable.
type Outcome uint8

const (
	commit Outcome = 1 << iota
	abort
	conflict = commit | abort
)

// Shard is a replicated log and the messages to and from its leader.
type Shard struct {
	Chosen    Record           // the result of applying the chosen prefix
	Suffix    [maxSuffix]Entry // appended by the leader and not yet chosen
	SuffixLen uint8
	Answers   AnswerSet // every answer to Probe, Seal or Revoke that may be in the network
	Links     [maxRuns]Link

	ClockPastRetention bool // in the leader's memory; only the mutation unloggedRetention sets it
}

// Link holds the messages between one coordinator run and one shard.
type Link struct {
	Prepares    uint8 // in flight; delivery consumes one
	Queued      bool  // a Prepare is waiting for a lock in the leader's memory
	Refused     bool  // a refusal was sent
	VoteAcked   bool  // a vote reply was sent
	DecideAcked bool  // the coordinator has stopped sending Decide
	VoteChosen  bool  // history variable
}

// Record is what a shard knows about the attempt.
type Record struct {
	Status            Status
	Run               uint8 // whose vote; zero if Status is noRecord or aborted
	BelowLowWatermark bool  // the attempt's time is at or below the shard's low watermark

	RetentionEnded bool // the attempt's time is at or below the shard's logged retention horizon
}

// Status is the state of a Record.
type Status uint8

const (
	noRecord Status = iota
	prepared
	sealed
	committed
	aborted
)

// Entry is a log entry.
type Entry struct {
	Kind EntryKind
	Run  uint8
}

// EntryKind is the type of an Entry.
type EntryKind uint8

const (
	entryVote EntryKind = iota
	entrySeal
	entryRevoke
	entryProbeAbort  // aborts an attempt of which the shard has no record
	entryExpiryAbort // aborts the shard's own vote after a peer answered expired
	entryDecideCommit
	entryDecideAbort
	entryLowWatermark
	entryForget
	entryEndRetention
)

// AnswerSet is a set of answers to Probe, Seal and Revoke.
type AnswerSet uint16

const (
	answerAborted AnswerSet = 1 << (3*maxRuns + iota)
	answerExpired
	answerWithinRetention // expired, and the retention period has not ended
)

// answerFor returns the answer prepared, sealed or committed for a run.
func answerFor(status Status, run int) AnswerSet {
	return 1 << (3*run + int(status-prepared))
}

func (r Record) holdsLocks() bool { return r.Status == prepared || r.Status == sealed }

func (r Record) holdsLocksFor(run int) bool { return r.holdsLocks() && int(r.Run) == run }

func (r Record) isDecided() bool { return r.Status == committed || r.Status == aborted }

// toAnswer is empty for a shard that has to log an abort before it can answer.
func (r Record) toAnswer() AnswerSet {
	switch {
	case r.Status == aborted:
		return answerAborted
	case r.Status != noRecord:
		return answerFor(r.Status, int(r.Run))
	case r.BelowLowWatermark:
		return answerExpired
	}
	return 0
}

func (r Record) applyEntry(e Entry) Record {
	switch e.Kind {
	case entryVote:
		r.Status, r.Run = prepared, e.Run
	case entrySeal:
		r.Status, r.Run = sealed, e.Run
	case entryDecideCommit:
		r.Status, r.Run = committed, e.Run
	case entryRevoke, entryProbeAbort, entryExpiryAbort, entryDecideAbort:
		r.Status, r.Run = aborted, 0
	case entryLowWatermark:
		r.BelowLowWatermark = true
	case entryEndRetention:
		r.RetentionEnded = true
	case entryForget:
		r.Status, r.Run = noRecord, 0
	}
	return r
}

func (sh *Shard) listSuffix() []Entry { return sh.Suffix[:sh.SuffixLen] }

// readTail returns the record at the end of the leader's log. Every append is validated against it.
func (sh *Shard) readTail() Record {
	r := sh.Chosen
	for _, e := range sh.listSuffix() {
		r = r.applyEntry(e)
	}
	return r
}

var (
	shardNames   = [...]string{"X", "Y", "Z"}
	runNames     = [...]string{"A", "B"}
	outcomeNames = [...]string{"", "commit", "abort", "commit+abort"}
	statusNames  = [...]string{"none", "prepared", "sealed", "committed", "aborted"}
	entryNames   = [...]string{"Vote", "Seal", "Revoke", "ProbeAbort", "ExpiryAbort", "Commit", "Abort", "Floor", "Forget", "EndRetention"}
)

func (sh Shard) String() string {
	text := statusNames[sh.Chosen.Status]
	if sh.Chosen.holdsLocks() || sh.Chosen.Status == committed {
		text += "(" + runNames[sh.Chosen.Run] + ")"
	}
	if sh.Chosen.BelowLowWatermark {
		text += ",floor"
	}
	var suffix []string
	for _, e := range sh.listSuffix() {
		suffix = append(suffix, entryNames[e.Kind])
	}
	return fmt.Sprintf("%s[%s]", text, strings.Join(suffix, " "))
}
