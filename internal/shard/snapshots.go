package shard

import (
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A shard's share of a snapshot (S9) is a pin: its stored items at one chosen index, and the commits
// that it applies afterwards of the votes up to a marker. Package snapshot selects among those commits.
// A pin follows the chosen log only, so it outlives its server's leadership.
const (
	// maxSnapshotCount and maxRecordedBytes bound each snapshotUsage.
	maxSnapshotCount    = 8
	maxRecordedBytes    = 256 << 20
	commitOverheadBytes = 192
	unmarked            = math.MaxUint64
)

// snapshotTable has the snapshots with a pin on this server.
type snapshotTable struct {
	snapshots []*snapshot
	// Any read right allows an export, so exports must not use up the limits of backups.
	backupUsage, exportUsage snapshotUsage
}

// snapshotUsage is what one kind of snapshot holds on this server.
type snapshotUsage struct{ snapshotCount, recordedBytes int }

// getUsage tells backups by their start key: only the admin right covers the system keys.
func (t *snapshotTable) getUsage(start string) *snapshotUsage {
	if start == "" {
		return &t.backupUsage
	}
	return &t.exportUsage
}

type snapshot struct {
	id         uint64
	start, end string
	expiresAt  time.Duration
	pins       []*pin // by shard
	pinCount   int
}

type pin struct {
	id       uint64
	snapshot *snapshot
	shard    *Shard
	marker   uint64
	commits  []*wire.SnapshotCommit
	// isComplete is set once commits lacks no vote up to the marker. Until then the pin is in
	// Shard.recordingPins, unless a checkpoint from another server has replaced the shard's state.
	isComplete       bool
	recordedBytes    int
	bodies, counters pageReader
}

var pinLost = &wire.Failure{Code: wire.Code_CODE_NOT_FOUND, Message: "the snapshot has expired, has outgrown its memory limit, or was lost with its replica"}

func (h *Host) handleSnapshotRequests(from uint32, batch *wire.PeerBatch) {
	for _, forwarded := range batch.SnapshotRequests {
		id := forwarded.Id
		h.handleSnapshotRequest(forwarded.Request, func(response *wire.SnapshotResponse, failure *wire.Failure) {
			outgoing := h.links.Send(from)
			outgoing.ForwardedResponses = append(outgoing.ForwardedResponses, &wire.Response{Id: id, Snapshot: response, Failure: failure})
		})
	}
}

type snapshotReply func(*wire.SnapshotResponse, *wire.Failure)

func (h *Host) handleSnapshotRequest(request *wire.SnapshotRequest, reply snapshotReply) {
	var p *pin
	s := h.findSnapshot(request)
	if s != nil {
		s.expiresAt, p = h.process.Now+wire.SnapshotExpiry, s.pins[request.Shard]
	}
	switch step := request.Step; {
	case step == wire.SnapshotStep_SNAPSHOT_STEP_PIN:
		reply(h.openPin(s, request))
	case step == wire.SnapshotStep_SNAPSHOT_STEP_MARK:
		h.findMarker(request.Shard, reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_RENEW:
		reply(nil, nil)
	case p == nil || p.id != request.Pin:
		reply(nil, pinLost)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_READ_BODIES:
		p.bodies.readPage(h.RunAsync, request.Position, reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_READ_COUNTERS:
		p.counters.readPage(h.RunAsync, request.Position, reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_RELEASE:
		p.close()
		reply(nil, nil)
	default:
		p.setMarker(request.Marker)
		reply(p.listCommits(request.Position, step == wire.SnapshotStep_SNAPSHOT_STEP_READ_COMMITS))
	}
}

// findSnapshot compares the range too, because the client's rights were checked against the request's.
func (h *Host) findSnapshot(request *wire.SnapshotRequest) *snapshot {
	for _, s := range h.snapshots {
		if s.id == request.Snapshot && s.start == request.Start && s.end == request.End {
			return s
		}
	}
	return nil
}

// openPin adds the request's shard to s, which is nil for the server's first pin of that snapshot.
func (h *Host) openPin(s *snapshot, request *wire.SnapshotRequest) (*wire.SnapshotResponse, *wire.Failure) {
	l, usage := h.findLeader(request.Shard), h.getUsage(request.Start)
	switch {
	case l == nil:
		return nil, notLeader
	case s == nil && usage.snapshotCount >= maxSnapshotCount:
		return nil, wire.NewFailure(wire.Code_CODE_OVERLOADED, "server %d already has %d snapshots of this kind", h.process.Server, usage.snapshotCount)
	case s == nil:
		s = &snapshot{id: request.Snapshot, start: request.Start, end: request.End, expiresAt: h.process.Now + wire.SnapshotExpiry, pins: make([]*pin, len(h.shards))}
		h.snapshots = append(h.snapshots, s)
		usage.snapshotCount++
	}
	if s.pins[l.number] == nil {
		p := &pin{id: h.process.DrawID(), snapshot: s, shard: l.Shard, marker: unmarked}
		p.bodies.cursor = l.partition.OpenCursor(storage.Bodies, s.start, s.end, nil)
		p.counters.cursor = l.partition.OpenCursor(storage.Counters, s.start, s.end, nil)
		s.pins[l.number], l.recordingPins = p, append(l.recordingPins, p)
		s.pinCount++
	}
	return &wire.SnapshotResponse{Server: h.process.Server, Pin: s.pins[l.number].id}, nil
}

// findMarker answers with an index past every vote that any leader had reported when the request arrived.
func (h *Host) findMarker(shard uint32, reply snapshotReply) {
	l := h.findLeader(shard)
	if l == nil {
		reply(nil, notLeader)
		return
	}
	l.replica.ConfirmBallot(func(isConfirmed bool) {
		response, failure := &wire.SnapshotResponse{Marker: l.replica.GetAppliedIndex()}, (*wire.Failure)(nil)
		if !isConfirmed {
			response, failure = nil, notLeader
		}
		l.lane.RunExclusively(func() { reply(response, failure) })
	})
}

// setMarker drops the commits of later votes. Only the first call has an effect.
func (p *pin) setMarker(marker uint64) {
	if p.marker == unmarked {
		p.marker = marker
		p.commits = slices.DeleteFunc(p.commits, func(commit *wire.SnapshotCommit) bool { return commit.VoteIndex > marker })
	}
}

// recordCommit passes the commit that is being applied to the shard's pins.
func (s *Shard) recordCommit(voteIndex uint64, v *wire.Vote, ownClock []byte) {
	for _, p := range slices.Clone(s.recordingPins) {
		if voteIndex > p.marker {
			continue
		}
		commit := &wire.SnapshotCommit{
			VoteIndex: voteIndex, CommitIndex: s.replica.GetAppliedIndex(), OwnClock: slices.Clone(ownClock),
			Dependencies: slices.Clone(v.Dependencies), Changes: p.snapshot.encodeChanges(v.Part),
		}
		size := commitOverheadBytes + commit.SizeVT()
		p.commits = append(p.commits, commit)
		s.lane.RunExclusively(func() { p.addRecordedBytes(size) })
	}
}

func (p *pin) addRecordedBytes(size int) {
	if p.snapshot.pins[p.shard.number] != p {
		return // an earlier commit has closed it
	}
	usage := p.shard.host.getUsage(p.snapshot.start)
	p.recordedBytes += size
	if usage.recordedBytes += size; usage.recordedBytes > maxRecordedBytes {
		p.close()
	}
}

func (s *snapshot) encodeChanges(part *wire.Part) []byte {
	var changes wire.Part
	for _, write := range part.Writes {
		if containsKey(s.start, s.end, write.Key) {
			changes.Writes = append(changes.Writes, write)
		}
	}
	for _, add := range part.Adds {
		if containsKey(s.start, s.end, add.Key) {
			changes.Adds = append(changes.Adds, add)
		}
	}
	return wire.Encode(&changes)
}

func (p *pin) listCommits(position uint64, hasChanges bool) (*wire.SnapshotResponse, *wire.Failure) {
	switch s := p.shard; {
	case p.isComplete:
	case !slices.Contains(s.recordingPins, p):
		return nil, pinLost
	case s.replica.GetAppliedIndex() < p.marker:
		return nil, wire.NewFailure(wire.Code_CODE_RETRY, "server %d has not applied index %d of shard %d", s.lane.Process.Server, p.marker, s.number)
	case len(s.undecided) > 0 && s.undecided[0].index <= p.marker:
		return nil, wire.NewFailure(wire.Code_CODE_RETRY, "the vote at index %d of shard %d is undecided", s.undecided[0].index, s.number)
	default:
		p.isComplete = true
		p.stopRecording()
	}
	response, responseBytes := &wire.SnapshotResponse{}, 0
	for _, commit := range p.commits[min(position, uint64(len(p.commits))):] {
		if response.HasMore = responseBytes >= snapshotPageBytes; response.HasMore {
			break
		}
		if !hasChanges {
			commit = &wire.SnapshotCommit{VoteIndex: commit.VoteIndex, CommitIndex: commit.CommitIndex, OwnClock: commit.OwnClock, Dependencies: commit.Dependencies}
		}
		response.Commits, responseBytes = append(response.Commits, commit), responseBytes+commit.SizeVT()
	}
	return response, nil
}

func (p *pin) stopRecording() {
	p.shard.recordingPins = slices.DeleteFunc(p.shard.recordingPins, func(other *pin) bool { return other == p })
}

func (p *pin) close() {
	h, s := p.shard.host, p.snapshot
	p.stopRecording()
	p.bodies.close(h.RunAsync)
	p.counters.close(h.RunAsync)
	usage := h.getUsage(s.start)
	s.pins[p.shard.number], usage.recordedBytes = nil, usage.recordedBytes-p.recordedBytes
	if s.pinCount--; s.pinCount == 0 {
		usage.snapshotCount--
		h.snapshots = slices.DeleteFunc(h.snapshots, func(other *snapshot) bool { return other == s })
	}
}

// expireSnapshots ends the snapshots that their clients have abandoned.
func (h *Host) expireSnapshots() {
	for _, s := range slices.Clone(h.snapshots) {
		if h.process.Now <= s.expiresAt {
			continue
		}
		for _, p := range s.pins {
			if p != nil {
				p.close()
			}
		}
	}
}
