// Package script runs message-level scripts on production nodes, and compares what they send with the expected output.
// Rewrite that with `go test -rewrite`, and review the difference. The invariants are checked after each command and tick.
//
// Servers are numbers. Attempt n is "Tn", and writes its name. A key ends with its shard's number, as "x0" does.
//
//	cluster servers=4 shards=(123,231)   starts the servers, with one replica set per shard; its first server leads
//	        [max-listed=2]               makes an attempt on more shards wide
//	show FILTER                          prints those messages from now on; FILTER has kind=, from=, to= and shard= lists
//	hold FILTER                          holds those messages back, or a server's syncs with kind=sync
//	release [FILTER]                     sends them, and ends the holds of their kinds
//	advance for=200ms                    runs the timers
//	crash server=1                       loses the unsynced log, and the held messages from and to the server
//	restart server=1 [empty-disk]
//	isolate server=1, heal               loses all its messages
//	move shard=0 servers=234             changes a replica set
//	log shard=0 [first=4]                prints the replicas' logs
//	pending [server=1]                   prints the pending attempts in the server's status, or in the previous status again
//
//	commit via=4 attempt=1 put=(x0,y1) [absent=z0]    a client's requests
//	resolve via=4 attempt=1 participants=(0,1)
//	get via=4 key=x0
//
//	prepare from=4 to=1 attempt=1 participants=(0,1) put=x0 [absent=z0]    a coordinator's messages to shard 0;
//	inquire from=4 to=1 attempt=1 kind=seal                                a lower attempt is older
package script

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// RunAll runs each file in the directory testdata on a cluster of its own.
func RunAll(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := &cluster{
			t: t, network: network{links: map[[2]uint32]*linkState{}}, chosenEntries: map[logPosition]string{},
			attemptTable:   attemptTable{numbersByID: map[uint64]uint64{}, timesByNumber: map[uint64]uint64{}, numbersByNonce: map[uint64]uint64{}},
			absentVersions: map[string]uint64{},
		}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			c.output.Reset()
			c.runCommand(command{t, data})
			c.runEvents()
			c.checkInvariants()
			return c.output.String()
		})
	})
}

// command has the arguments of one line. A missing one is the zero value.
type command struct {
	t *testing.T
	*datadriven.TestData
}

func getArgument[T any](line command, name string) (value T) {
	line.MaybeScanArgs(line.t, name, &value)
	return value
}

func (line command) getNumber(name string) uint32 { return uint32(getArgument[int](line, name)) }

func (line command) getNumbers(name string) (numbers []uint32) {
	for _, number := range getArgument[[]int](line, name) {
		numbers = append(numbers, uint32(number))
	}
	return numbers
}

func (line command) getFilter() filter {
	return filter{getArgument[[]string](line, "kind"), line.getNumbers("from"), line.getNumbers("to"), line.getNumbers("shard")}
}

func parseDigits(text string) (numbers []uint32) {
	for _, digit := range text {
		numbers = append(numbers, uint32(digit-'0'))
	}
	return numbers
}

func (c *cluster) runCommand(line command) {
	switch line.Cmd {
	case "cluster":
		var replicaSets [][]uint32
		for _, digits := range getArgument[[]string](line, "shards") {
			replicaSets = append(replicaSets, parseDigits(digits))
		}
		c.maxListedParticipants = int(line.getNumber("max-listed"))
		c.createCluster(int(line.getNumber("servers")), replicaSets)
	case "show":
		c.shown = new(line.getFilter())
	case "hold":
		c.holds = append(c.holds, line.getFilter())
	case "release":
		c.releaseMessages(line.getFilter())
	case "advance":
		c.advanceTime(getArgument[time.Duration](line, "for"))
	case "heal":
		for _, s := range c.servers {
			s.isIsolated = false
		}
	case "move":
		c.layout = c.layout.CloneVT()
		c.layout.Version++
		c.layout.Shards[line.getNumber("shard")].Servers = parseDigits(getArgument[string](line, "servers"))
		for _, s := range c.servers {
			s.queueInput(func() { s.node.MergeLayout(c.layout) })
		}
	case "log":
		c.printLogs(line.getNumber("shard"), uint64(max(line.getNumber("first"), 1)))
	case "pending":
		if number := line.getNumber("server"); number != 0 {
			c.lastStatus = c.servers[number-1].node.CaptureStatus()
		}
		for _, attempt := range c.lastStatus.PendingAttempts {
			c.printf("shard=%d nonce=%d participants=%v", attempt.Shard, c.numbersByNonce[attempt.AttemptNonce], attempt.Participants)
		}
	case "crash", "restart", "isolate":
		c.servers[line.getNumber("server")-1].injectFault(line)
	case "commit", "resolve", "get":
		c.servers[line.getNumber("via")-1].sendRequest(line)
	case "prepare", "inquire":
		c.injectMessage(line)
	default:
		line.Fatalf(line.t, "command %q is unknown", line.Cmd)
	}
}

func (s *server) injectFault(line command) {
	switch line.Cmd {
	case "crash":
		s.crashNode()
	case "isolate":
		s.isIsolated = true
	default:
		if line.HasArg("empty-disk") {
			s.replaceDisk()
		}
		s.startNode()
		s.queueInput(func() {})
	}
}

// findKey returns a key on the shard that ends name.
func (c *cluster) findKey(name string) (key string, shard uint32) {
	shard = parseDigits(name[len(name)-1:])[0]
	for tag := 0; ; tag++ {
		if key = fmt.Sprintf("{%d}%s", tag, name); keyspace.FindShard(key, uint32(len(c.layout.Shards))) == shard {
			return key, shard
		}
	}
}

// getAttempt gives an attempt the cluster time of its first use.
func (c *cluster) getAttempt(line command, sender *server) (id wire.AttemptID, number uint64) {
	number = uint64(line.getNumber("attempt"))
	c.timesByNumber[number] = cmp.Or(c.timesByNumber[number], sender.node.GetClusterTime())
	id = wire.AttemptID{Time: c.timesByNumber[number], Nonce: wire.DeriveNonce(wire.CommitAttempt, c.timesByNumber[number], number)}
	c.numbersByNonce[id.Nonce] = number
	return id, number
}

// buildParts reads the keys of absent= with the version of their last get.
func (c *cluster) buildParts(line command, number uint64) (parts []*wire.Part) {
	for _, name := range getArgument[[]string](line, "put") {
		key, shard := c.findKey(name)
		part := wire.OpenPart(&parts, shard)
		part.Writes = append(part.Writes, &wire.Write{Key: key, Content: wire.Encode(&wire.Content{Value: fmt.Append(nil, "T", number)})})
	}
	for _, name := range getArgument[[]string](line, "absent") {
		key, shard := c.findKey(name)
		part := wire.OpenPart(&parts, shard)
		part.Reads = append(part.Reads, &wire.Read{Key: key, Absent: true, Version: c.absentVersions[key]})
	}
	return parts
}

func (s *server) sendRequest(line command) {
	c := s.cluster
	id, number := c.getAttempt(line, s)
	request, name := &wire.Request{Id: uint64(len(s.requestNames) + 1)}, fmt.Sprint("T", number)
	switch line.Cmd {
	case "commit":
		request.Operation = &wire.Request_Commit{Commit: &wire.Commit{
			AttemptTime: id.Time, AttemptNonce: id.Nonce, AttemptSecret: number, Transaction: number, Priority: number,
			Parts: c.buildParts(line, number),
		}}
	case "resolve":
		resolve := &wire.ResolveRequest{AttemptTime: id.Time, AttemptNonce: id.Nonce, Participants: line.getNumbers("participants")}
		request.Operation = &wire.Request_Resolve{Resolve: resolve}
	default:
		name = getArgument[string](line, "key")
		key, _ := c.findKey(name)
		request.Operation = &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{key}, SkipsCache: true}}
	}
	if failure := wire.CheckRequest(request, uint32(len(c.layout.Shards))); failure != nil {
		line.Fatalf(line.t, "%s", failure.Message)
	}
	s.requestNames = append(s.requestNames, name)
	s.queueInput(func() { s.node.HandleRequests(clientID, &wire.RequestBatch{Requests: []*wire.Request{request}}) })
}

// injectMessage uses the attempt's number as its run, and as the ID of its decision requests. The sender ignores the replies.
func (c *cluster) injectMessage(line command) {
	from := line.getNumber("from")
	id, number := c.getAttempt(line, c.servers[from-1])
	messages := new(wire.Messages)
	if line.Cmd == "prepare" {
		messages.Prepares = []*wire.Prepare{{
			AttemptTime: id.Time, AttemptNonce: id.Nonce, Run: number, Transaction: number, Priority: number,
			Participants: line.getNumbers("participants"), Part: c.buildParts(line, number)[0],
		}}
	} else {
		kind, found := wire.DecisionRequestKind_value["DECISION_REQUEST_KIND_"+strings.ToUpper(getArgument[string](line, "kind"))]
		if !found {
			line.Fatalf(line.t, "the kind of decision request is unknown")
		}
		messages.DecisionRequests = []*wire.DecisionRequest{{Id: number, Kind: wire.DecisionRequestKind(kind), AttemptTime: id.Time, AttemptNonce: id.Nonce, Run: number}}
	}
	m := c.splitBatch(&wire.PeerBatch{Messages: wire.Encode(messages)})[0]
	m.from, m.to, m.text = from, line.getNumber("to"), ""
	c.sendMessage(m)
}
