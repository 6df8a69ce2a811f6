package participant

import (
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A shard's share of a snapshot (H8) is a pin: its stored items at one chosen index, and the changes that
// it applies afterwards. Package snapshot adds those of a barrier's cut to the items. A pin follows the
// chosen log only, so it outlives its server's leadership.
const (
	// maxSnapshotCount and Config.SnapshotBytes bound each snapshotUsage.
	maxSnapshotCount = 8
	// maxOwnedSnapshotCount applies to each principal that is no administrator.
	maxOwnedSnapshotCount = maxSnapshotCount / 2
	// A snapshot gets maxImmediateBytes of pages from memory per immediateWindow. No read of the storage paces those.
	maxImmediateBytes = 8 << 20
	immediateWindow   = 100 * time.Millisecond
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
	owner      string // see wire.SnapshotRequest

	recordedBytes  int // of all pins
	immediateBytes int // in the window that ends at windowEnd
	windowEnd      time.Duration
}

// chargeImmediatePage returns page, or a failure if s has had too many in this window.
func (s *snapshot) chargeImmediatePage(page *wire.SnapshotResponse, now time.Duration) (*wire.SnapshotResponse, *wire.Failure) {
	if now >= s.windowEnd {
		s.immediateBytes, s.windowEnd = 0, now+immediateWindow
	}
	if s.immediateBytes >= maxImmediateBytes {
		return nil, pagesThrottled
	}
	s.immediateBytes += page.SizeVT()
	return page, nil
}

type pin struct {
	id       uint64
	snapshot *snapshot
	shard    *Shard
	// highestCommitTime is that of the pinned items.
	highestCommitTime uint64
	changes           pinnedChanges
	// isComplete is set once changes has the whole cut. Until then the pin is in Shard.recordingPins,
	// unless a checkpoint from another server has replaced the shard's state.
	isComplete       bool
	recordedBytes    int
	bodies, counters pageReader
}

var pagesThrottled = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the snapshot's pages are requested too often"}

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
	case wire.SnapshotStep_name[int32(step)] == "":
		reply(nil, wire.NewFailure(wire.Code_CODE_INVALID, "snapshot step %d is unknown; upgrade the qgraph program", step))
	case step == wire.SnapshotStep_SNAPSHOT_STEP_PIN:
		reply(h.openPin(s, request))
	case step == wire.SnapshotStep_SNAPSHOT_STEP_BARRIER:
		h.requestBarrier(reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_RESOLVE:
		h.resolveCut(request.Shard, request.Cut, reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_RENEW:
		reply(nil, nil)
	case p == nil || p.id != request.Pin:
		reply(nil, pinLost)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_READ_BODIES:
		p.bodies.readPage(h, s, request, reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_READ_COUNTERS:
		p.counters.readPage(h, s, request, reply)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_RELEASE:
		p.close()
		reply(nil, nil)
	case step == wire.SnapshotStep_SNAPSHOT_STEP_END_RETENTION:
		reply(p.endRetention(request.Position))
	default:
		reply(s.chargeImmediatePage(p.changes.listChanges(request.Position), h.process.Now))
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

func (t *snapshotTable) countOwnedSnapshots(owner string) (count int) {
	for _, s := range t.snapshots {
		if s.owner == owner {
			count++
		}
	}
	return count
}

// openPin adds the request's shard to s, which is nil for the server's first pin of that snapshot.
func (h *Host) openPin(s *snapshot, request *wire.SnapshotRequest) (*wire.SnapshotResponse, *wire.Failure) {
	l, usage := h.findLeader(request.Shard), h.getUsage(request.Start)
	switch {
	case l == nil:
		return nil, notLeader
	case s == nil && usage.snapshotCount >= maxSnapshotCount:
		return nil, wire.NewFailure(wire.Code_CODE_OVERLOADED, "server %d already has %d snapshots of this kind", h.process.Server, usage.snapshotCount)
	case s == nil && request.Owner != "" && h.countOwnedSnapshots(request.Owner) >= maxOwnedSnapshotCount:
		return nil, wire.NewFailure(wire.Code_CODE_OVERLOADED, "server %d already has %d snapshots of %q", h.process.Server, maxOwnedSnapshotCount, request.Owner)
	case s == nil:
		s = &snapshot{
			id: request.Snapshot, start: request.Start, end: request.End, owner: strings.Clone(request.Owner),
			expiresAt: h.process.Now + wire.SnapshotExpiry, pins: make([]*pin, len(h.shards)),
		}
		h.snapshots = append(h.snapshots, s)
		usage.snapshotCount++
	}
	if s.pins[l.number] == nil {
		p := &pin{id: h.process.DrawID(), snapshot: s, shard: l.Shard, highestCommitTime: l.times.highestCommitTime}
		p.changes = pinnedChanges{start: s.start, end: s.end}
		p.bodies.cursor = l.partition.OpenCursor(storage.Bodies, s.start, s.end)
		p.counters.cursor = l.partition.OpenCursor(storage.Counters, s.start, s.end)
		s.pins[l.number], l.recordingPins = p, append(l.recordingPins, p)
		s.pinCount++
	}
	p := s.pins[l.number]
	return &wire.SnapshotResponse{Server: h.process.Server, Pin: p.id, Time: p.highestCommitTime}, nil
}

// recordCommit passes the commit that is being applied to the shard's pins.
func (s *Shard) recordCommit(part *wire.Part, commitTime uint64) {
	for _, p := range slices.Clone(s.recordingPins) {
		if size := p.changes.appendCommit(s.replica.GetAppliedIndex(), commitTime, part); size > 0 {
			s.executor.RunExclusively(func() { p.addRecordedBytes(size) })
		}
	}
}

func (p *pin) addRecordedBytes(size int) {
	if p.snapshot.pins[p.shard.number] != p {
		return // an earlier commit has closed it
	}
	h := p.shard.host
	usage := h.getUsage(p.snapshot.start)
	p.recordedBytes += size
	p.snapshot.recordedBytes += size
	usage.recordedBytes += size
	for usage.recordedBytes > h.SnapshotBytes { // the largest goes, so that an idle export cannot end the others
		largest := p.snapshot
		for _, s := range h.snapshots {
			if h.getUsage(s.start) == usage && s.recordedBytes > largest.recordedBytes {
				largest = s
			}
		}
		largest.closePins()
	}
}

func (s *snapshot) closePins() {
	for _, p := range s.pins {
		if p != nil {
			p.close()
		}
	}
}

// endRetention stops recording changes once the replica has applied the log through index.
func (p *pin) endRetention(index uint64) (*wire.SnapshotResponse, *wire.Failure) {
	switch s := p.shard; {
	case p.isComplete:
	case !slices.Contains(s.recordingPins, p):
		return nil, pinLost
	case s.replica.GetAppliedIndex() < index:
		return nil, wire.NewFailure(wire.Code_CODE_RETRY, "server %d has not applied index %d of shard %d", s.executor.Process.Server, index, s.number)
	default:
		p.isComplete = true
		p.stopRecording()
	}
	return &wire.SnapshotResponse{HasMore: len(p.changes.changes) > 0}, nil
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
	s.recordedBytes -= p.recordedBytes
	if s.pinCount--; s.pinCount == 0 {
		usage.snapshotCount--
		h.snapshots = slices.DeleteFunc(h.snapshots, func(other *snapshot) bool { return other == s })
	}
}

// expireSnapshots ends the snapshots that their clients have abandoned.
func (h *Host) expireSnapshots() {
	for _, s := range slices.Clone(h.snapshots) {
		if h.process.Now > s.expiresAt {
			s.closePins()
		}
	}
}

func containsKey(start, end, key string) bool { return key >= start && (end == "" || key < end) }
