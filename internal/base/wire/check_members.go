package wire

import "github.com/dalmoor-freight/qgraph/internal/base/keyspace"

// Limits of Commit.Members.
const (
	MaxMemberCount = 1 << 12
	// MaxOverwrittenBytes bounds the contents that later members replace.
	MaxOverwrittenBytes = 4 << 20
	maxMemberBytes      = MaxOverwrittenBytes + 2*keyspace.MaxWrittenBytes
)

// memberEffect is what the members of an attempt do to one key, together.
type memberEffect struct {
	lastMember     int // the index of the member of lastWrite
	lastWrite      *Write
	clearsCounters bool
	deltas         map[string]int64
	isWriteMatched bool
}

// checkMembers requires that the members of commit, one after another, have exactly the effect of its parts. Otherwise
// a client could make the change feed differ from the objects, or show changes of keys that it may not write.
func (c *checker) checkMembers(commit *Commit) {
	const message = "the members of the commit do not have the effect of its parts"
	c.checkLimit("count of members", len(commit.Members), MaxMemberCount)
	if len(commit.Members) == 0 || c.failure != nil {
		return
	}
	effects := c.sumMembers(commit.Members)
	for _, part := range commit.Parts {
		for _, write := range part.Writes {
			e := effects[write.Key]
			if c.require(e != nil && e.lastWrite != nil && !e.isWriteMatched, message); c.failure != nil {
				return
			}
			e.isWriteMatched = true
			c.require(e.lastWrite.Delete == write.Delete && e.clearsCounters == (write.Delete || write.ClearCounters), message)
			c.require(len(e.lastWrite.Content) == 0, "the last write of a key has content among the members")
		}
		for _, add := range part.Adds {
			e := effects[add.Key]
			if c.require(e != nil, message); c.failure != nil {
				return
			}
			delta, found := e.deltas[add.Counter]
			c.require(found && delta == add.Delta, message)
			delete(e.deltas, add.Counter)
		}
	}
	for _, e := range effects {
		c.require(e.isWriteMatched == (e.lastWrite != nil) && len(e.deltas) == 0, message)
	}
}

func (c *checker) sumMembers(members []*BatchMember) map[string]*memberEffect {
	effects := map[string]*memberEffect{}
	openEffect := func(key string) *memberEffect {
		if effects[key] == nil {
			effects[key] = &memberEffect{}
		}
		return effects[key]
	}
	overwrittenBytes, memberBytes := 0, 0
	for index, member := range members {
		memberBytes += member.SizeVT()
		c.checkLimit("size of the members in bytes", memberBytes, maxMemberBytes)
		c.require(member.Principal == "" || c.allowsCalls, "only servers set the principal of a member")
		c.checkAnnotation(member.Annotation)
		for _, write := range member.Writes {
			overwrittenBytes += len(write.Content)
			c.checkLimit("size of the overwritten values in bytes", overwrittenBytes, MaxOverwrittenBytes)
			c.checkWrite(write)
			e := openEffect(write.Key)
			c.require(len(write.RefEdits) == 0 && (e.lastWrite == nil || e.lastMember < index), "a member has ref_edits, or writes one key twice")
			if e.lastMember, e.lastWrite = index, write; write.Delete || write.ClearCounters {
				e.clearsCounters, e.deltas = true, nil
			}
		}
		for _, add := range member.Adds {
			c.checkCounterName(add.Counter)
			e := openEffect(add.Key)
			if e.deltas == nil {
				e.deltas = map[string]int64{}
			}
			e.deltas[add.Counter] += add.Delta
		}
	}
	return effects
}
