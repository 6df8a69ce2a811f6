package commitcost

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// client runs transactions in a closed loop. Two transactions in flight share no object, so few attempts fail.
type client struct {
	cluster      *cluster
	random       *rand.Rand
	transactions []transaction // by request ID - 1
	batches      [serverCount]wire.RequestBatch

	// chooseObjects fills in the next transaction, or returns false if there is none for now.
	chooseObjects func(*transaction) bool
	commitCount   int
	failureCount  int
	lastFailure   []byte
}

// transaction reads its objects in rounds, and then writes all of them.
type transaction struct {
	objects    []*object
	readEnds   []int // the index in objects at which each round of reads ends
	isCreation bool  // it declares the groups of its objects

	isRunning bool
	round     int
	messages
}

// messages are reused by all requests of one transaction slot.
type messages struct {
	request         wire.Request
	readOperation   wire.Request_Read
	commitOperation wire.Request_Commit
	read            wire.ReadRequest
	commit          wire.Commit
	acknowledgement wire.Acknowledge
	parts           []wire.Part
	reads           []wire.Read
	writes          []wire.Write
	sorted          []*object
}

func newClient(c *cluster, concurrency int, chooseObjects func(*transaction) bool) *client {
	return &client{
		cluster: c, random: rand.New(rand.NewPCG(1, uint64(c.now))),
		transactions: make([]transaction, concurrency), chooseObjects: chooseObjects,
	}
}

// runCommits returns once commitCount more transactions have committed.
func (c *client) runCommits(commitCount int) {
	const stallTimeout = 10 * time.Second
	for end, deadline := c.commitCount+commitCount, c.cluster.now+stallTimeout; c.commitCount < end; {
		c.sendRequests()
		c.cluster.runRound()
		previousCount := c.commitCount
		c.receiveResponses()
		if c.commitCount > previousCount {
			deadline = c.cluster.now + stallTimeout
		} else if c.cluster.now > deadline {
			failure := new(wire.Failure)
			wire.MustDecode(c.lastFailure, failure)
			c.cluster.t.Fatalf("no commit for %v; the last failure was %v", stallTimeout, failure)
		}
	}
}

func (c *client) sendRequests() {
	for index := range c.transactions {
		if t := &c.transactions[index]; !t.isRunning && c.chooseObjects(t) {
			t.isRunning, t.round, t.request.Id = true, 0, uint64(index+1)
			c.queueRequest(t)
		}
	}
	for index := range c.batches {
		if batch := &c.batches[index]; len(batch.Requests)+len(batch.Acknowledgements) > 0 {
			c.cluster.servers[index].requests.pushFrame(batch)
			batch.Requests, batch.Acknowledgements = batch.Requests[:0], batch.Acknowledgements[:0]
		}
	}
}

func (c *client) queueRequest(t *transaction) {
	if t.round < len(t.readEnds) {
		t.buildRead()
	} else {
		t.buildCommit(c.cluster.servers[0].node.GetClusterTime(), c.random.Uint64()|1)
	}
	batch := c.findBatch(t)
	batch.Requests = append(batch.Requests, &t.request)
}

// findBatch selects the leader for a request that concerns one shard, and otherwise the slot's session server.
func (c *client) findBatch(t *transaction) *wire.RequestBatch {
	if shard, found := t.request.FindOnlyShard(shardCount); found {
		return &c.batches[c.cluster.leaders[shard].id-1]
	}
	return &c.batches[t.request.Id%serverCount]
}

func (t *transaction) listRoundObjects() []*object {
	if t.round == 0 {
		return t.objects[:t.readEnds[0]]
	}
	return t.objects[t.readEnds[t.round-1]:t.readEnds[t.round]]
}

func (t *transaction) buildRead() {
	read := &t.read
	read.Keys, read.Locations, read.IsForUpdate, read.SkipsCache = read.Keys[:0], read.Locations[:0], true, true
	for _, o := range t.listRoundObjects() {
		if read.Keys = append(read.Keys, o.key); o.group != 0 {
			read.Locations = append(read.Locations, wire.EncodeLocation(o.shard))
		}
	}
	t.readOperation.Read = read
	t.request.Operation = &t.readOperation
}

func (t *transaction) buildCommit(clusterTime, secret uint64) {
	if count := len(t.objects); len(t.writes) < count {
		t.parts, t.reads, t.writes = make([]wire.Part, count), make([]wire.Read, count), make([]wire.Write, count)
	}
	commit := &t.commit
	commit.SetAttemptID(clusterTime, secret)
	commit.Transaction, commit.Priority, commit.SkipsCache = secret, clusterTime, true
	commit.Parts, commit.GroupChanges = commit.Parts[:0], nil
	t.sorted = append(t.sorted[:0], t.objects...)
	slices.SortStableFunc(t.sorted, func(a, b *object) int { return int(a.shard) - int(b.shard) })
	var part *wire.Part
	for index, o := range t.sorted {
		if part == nil || part.Shard != o.shard {
			part = &t.parts[len(commit.Parts)]
			part.Shard, part.Reads, part.Writes = o.shard, part.Reads[:0], part.Writes[:0]
			commit.Parts = append(commit.Parts, part)
		}
		if read := &t.reads[index]; len(t.readEnds) > 0 {
			read.Key, read.Version = o.key, o.version
			part.Reads = append(part.Reads, read)
		}
		o.editValue(secret)
		write := &t.writes[index]
		write.Key, write.Content = o.key, o.content
		part.Writes = append(part.Writes, write)
		if t.isCreation && o.group != 0 {
			commit.GroupChanges = append(commit.GroupChanges, &wire.GroupChange{Key: o.key, Group: o.group, IsDeclared: true})
		}
	}
	t.commitOperation.Commit = commit
	t.request.Operation = &t.commitOperation
}

// The numbers of the fields that the client decodes.
const (
	batchResponsesField  = 1
	responseIDField      = 1
	responseFailureField = 2
	responseItemsField   = 3
	itemKeyField         = 1
	itemVersionField     = 3
)

type field struct {
	number protowire.Number
	varint uint64
	bytes  []byte
}

// encodedMessage is decoded in place, because the generated decoders allocate.
type encodedMessage []byte

func (m encodedMessage) allFields(yield func(field) bool) {
	for len(m) > 0 {
		number, kind, tagLength := protowire.ConsumeTag(m)
		next, value := field{number: number}, m[tagLength:]
		switch kind {
		case protowire.VarintType:
			next.varint, _ = protowire.ConsumeVarint(value)
		case protowire.BytesType:
			next.bytes, _ = protowire.ConsumeBytes(value)
		}
		if m = value[protowire.ConsumeFieldValue(number, kind, value):]; !yield(next) {
			return
		}
	}
}

func (m encodedMessage) findField(number protowire.Number) field {
	for next := range m.allFields {
		if next.number == number {
			return next
		}
	}
	return field{}
}

func (c *client) receiveResponses() {
	for _, s := range c.cluster.servers {
		for payload := range s.responses.takeFrames {
			for next := range encodedMessage(payload).allFields {
				if next.number == batchResponsesField {
					c.handleResponse(next.bytes)
				}
			}
		}
	}
}

func (c *client) handleResponse(response encodedMessage) {
	t := &c.transactions[response.findField(responseIDField).varint-1]
	switch failure := response.findField(responseFailureField); {
	case failure.number != 0:
		c.failureCount++
		c.lastFailure = append(c.lastFailure[:0], failure.bytes...)
		t.round = 0
	case t.round < len(t.readEnds):
		t.recordVersions(response)
		t.round++
	default:
		c.finishTransaction(t)
		return
	}
	c.queueRequest(t)
}

func (t *transaction) recordVersions(response encodedMessage) {
	for next := range response.allFields {
		if next.number != responseItemsField {
			continue
		}
		key := encodedMessage(next.bytes).findField(itemKeyField).bytes
		for _, o := range t.listRoundObjects() {
			if o.key == string(key) {
				o.version = encodedMessage(next.bytes).findField(itemVersionField).varint
			}
		}
	}
}

func (c *client) finishTransaction(t *transaction) {
	c.commitCount++
	t.isRunning = false
	acknowledgement := &t.acknowledgement
	acknowledgement.AttemptTime, acknowledgement.AttemptNonce, acknowledgement.Shard = t.commit.AttemptTime, t.commit.AttemptNonce, t.commit.Parts[0].Shard
	batch := c.findBatch(t)
	batch.Acknowledgements = append(batch.Acknowledgements, acknowledgement)
	for _, o := range t.objects {
		if o.isInUse = false; t.isCreation && o.group != 0 {
			o.shard = findGroupShard(o.group)
		}
	}
}
