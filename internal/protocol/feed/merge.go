package feed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// transaction is one transaction of the feed, with its changes of all application keys. It is immutable.
type transaction struct {
	cursor  feedcursor.Cursor
	keys    []string // ascending
	encoded []byte   // a wire.FeedPage that has only this transaction, so that concatenation builds a page
}

// transactionOverheadBytes estimates the memory of a transaction, apart from its encodings.
const transactionOverheadBytes = 160

// loggedPart is an encoded wire.LoggedChange. Its cursor has no member.
type loggedPart struct {
	cursor  feedcursor.Cursor
	encoded []byte
}

// mergeChanges joins the parts of each attempt with a time up to through, and returns their transactions in the
// feed's order (H7), and the memory that those keep alive.
func (m *merger) mergeChanges(shards []*wire.ShardChanges, through committime.Time) (_ []transaction, byteCount int) {
	var parts []loggedPart
	for _, shard := range shards {
		byteCount += len(shard.Changes)
		for commitTime, encoded := range wire.SplitChanges(shard.Changes) {
			if commitTime <= through {
				id := wire.PeekChangeAttempt(encoded)
				parts = append(parts, loggedPart{feedcursor.Cursor{Time: commitTime, AttemptTime: id.Time, AttemptNonce: id.Nonce}, encoded})
			}
		}
	}
	slices.SortFunc(parts, func(a, b loggedPart) int { return a.cursor.Compare(b.cursor) })
	for len(parts) > 0 {
		partCount := 1
		for partCount < len(parts) && parts[partCount].cursor == parts[0].cursor {
			partCount++
		}
		m.addAttempt(parts[:partCount])
		parts = parts[partCount:]
	}
	return m.transactions, byteCount + m.byteCount
}

type merger struct {
	clusterID    uint64
	isComplete   bool // see wire.ReadFeedRequest
	transactions []transaction
	byteCount    int
}

func (m *merger) addAttempt(parts []loggedPart) {
	var origin wire.ChangeOrigin
	var changes []*wire.FeedChange
	for _, part := range parts {
		var logged wire.LoggedChange
		wire.DecodeChange(part.encoded, &logged)
		wire.MustDecode(logged.Origin, &origin) // merges: only one part has more than the time
		changes = m.appendChanges(changes, logged.Writes, logged.Adds, logged.Version)
	}
	cursor, changes := parts[0].cursor, joinChanges(changes)
	if len(origin.Members) == 0 || m.isComplete {
		m.addTransaction(cursor, &wire.FeedTransaction{WallTimeUs: origin.WallTimeUs, Principal: origin.Principal, Annotation: origin.Annotation, Changes: changes})
		return
	}
	for memberIndex, memberChanges := range m.splitMembers(origin.Members, changes) {
		cursor.Member = uint16(memberIndex)
		member := origin.Members[memberIndex]
		m.addTransaction(cursor, &wire.FeedTransaction{
			WallTimeUs: origin.WallTimeUs, Principal: cmp.Or(member.Principal, origin.Principal), Annotation: member.Annotation, Changes: memberChanges,
		})
	}
}

func (m *merger) addTransaction(cursor feedcursor.Cursor, added *wire.FeedTransaction) {
	if len(added.Changes) == 0 {
		return
	}
	keys := make([]string, len(added.Changes))
	for i, change := range added.Changes {
		keys[i] = change.Key
	}
	added.Cursor = cursor.Format(m.clusterID)
	encoded := wire.Encode(&wire.FeedPage{Transactions: []*wire.FeedTransaction{added}})
	m.transactions = append(m.transactions, transaction{cursor, keys, encoded})
	m.byteCount += len(encoded) + transactionOverheadBytes
}

// isHidden is true of the entries of indexes and, unless m.isComplete, of all other system keys.
func (m *merger) isHidden(key string) bool {
	return strings.HasPrefix(key, keyspace.SystemPrefix) && (!m.isComplete || index.IsEntryKey(key))
}

// appendChanges appends one change for each write and add. Unless m.isComplete, it omits the writes that only move an object.
func (m *merger) appendChanges(changes []*wire.FeedChange, writes []*wire.Write, adds []*wire.Add, version uint64) []*wire.FeedChange {
	for _, write := range writes {
		relocation := write.Relocation
		isMove := relocation.GetVersion() != 0
		if m.isHidden(write.Key) || relocation != nil && write.Delete || isMove && !m.isComplete {
			continue
		}
		change := &wire.FeedChange{Key: write.Key, IsDeleted: write.Delete, IsMoved: isMove}
		if !write.Delete && !isMove {
			change.IsDeleted = write.ClearCounters && (relocation == nil || relocation.IsRecreated)
			change.IsWritten, change.Content, change.Version = true, write.Content, version
		}
		if changes = append(changes, change); m.isComplete {
			change.Placement, change.KeepsPlacement = write.Placement, len(write.Placement) > 0 && relocation == nil
		} else if change.Previous = write.Previous; change.Previous != nil {
			change.Previous.Key = ""
		}
	}
	for _, add := range adds {
		if !m.isHidden(add.Key) {
			changes = append(changes, &wire.FeedChange{Key: add.Key, Adds: []*wire.CounterDelta{{Counter: add.Counter, Delta: add.Delta}}})
		}
	}
	return changes
}

// joinChanges sorts the results of appendChanges, and joins those of each key. A key's write precedes its adds.
func joinChanges(changes []*wire.FeedChange) []*wire.FeedChange {
	getCounter := func(change *wire.FeedChange) string {
		if len(change.Adds) == 0 {
			return ""
		}
		return change.Adds[0].Counter
	}
	slices.SortFunc(changes, func(a, b *wire.FeedChange) int {
		if order := strings.Compare(a.Key, b.Key); order != 0 {
			return order
		}
		return strings.Compare(getCounter(a), getCounter(b))
	})
	joined := changes[:0]
	for _, change := range changes {
		if last := len(joined) - 1; last >= 0 && joined[last].Key == change.Key {
			joined[last].Adds = append(joined[last].Adds, change.Adds...)
		} else {
			joined = append(joined, change)
		}
	}
	return joined
}

// splitMembers returns the changes of each member. The last write of a key takes its content and version from
// committed, the joined changes of the whole attempt, and the first one its previous body.
func (m *merger) splitMembers(members []*wire.BatchMember, committed []*wire.FeedChange) [][]*wire.FeedChange {
	lastWrites := make(map[string]*wire.FeedChange, len(committed))
	previousBodies := map[string]*wire.PreviousBody{}
	for _, change := range committed {
		if change.Previous != nil {
			previousBodies[change.Key] = change.Previous
		}
	}
	changes := make([][]*wire.FeedChange, len(members))
	for i, member := range members {
		changes[i] = joinChanges(m.appendChanges(nil, member.Writes, member.Adds, 0))
		for _, change := range changes[i] {
			if !change.IsWritten && !change.IsDeleted {
				continue
			}
			if lastWrites[change.Key], change.Previous = change, previousBodies[change.Key]; change.Previous != nil {
				previousBodies[change.Key] = &wire.PreviousBody{Exists: change.IsWritten, Content: change.Content}
			}
		}
	}
	for _, change := range committed {
		if last := lastWrites[change.Key]; last != nil {
			last.Content, last.Version = change.Content, change.Version
		}
	}
	return changes
}
