package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// surveyTimeout is how long a silent address delays a survey, beyond the time of two handshakes.
const surveyTimeout = 400 * time.Millisecond

var (
	// ErrDifferentClusters reports a list of addresses that leads to more than one cluster.
	ErrDifferentClusters = errors.New("the addresses belong to different clusters")
	// ErrUnpromotedCopy reports a list of addresses that leads to a restored cluster, and may also lead to its source.
	ErrUnpromotedCopy = errors.New("only a restored cluster that is not promoted answers")
)

// surveyAnswer is what one endpoint of a configured address has answered.
type surveyAnswer struct {
	address, endpoint string
	welcome           *wire.Welcome // nil unless a server of some cluster has accepted the connection
}

func (a surveyAnswer) isMemberOf(cluster *wire.Welcome) bool {
	return slices.Contains(cluster.Addresses, a.address) || slices.Contains(cluster.Addresses, a.endpoint)
}

// isLocalhost reports whether the endpoint is one of the two IP addresses that the name localhost usually has.
func (a surveyAnswer) isLocalhost() bool {
	host, _, _ := net.SplitHostPort(a.endpoint)
	return host == "127.0.0.1" || host == "::1"
}

// hasAnsweredLocally reports whether a's address has reached a server through the other IP address of localhost.
// Both denote one port of one machine, and a server need not listen on both.
func (a surveyAnswer) hasAnsweredLocally(answers []surveyAnswer) bool {
	return a.isLocalhost() && slices.ContainsFunc(answers, func(other surveyAnswer) bool {
		return other.address == a.address && other.welcome != nil && other.isLocalhost()
	})
}

// CheckSingleCluster returns ErrDifferentClusters if a server at one of addresses is in another cluster than
// the server of known. It ignores the addresses that fail or stay silent.
func (d Dialer) CheckSingleCluster(ctx context.Context, known Handshake, addresses []string) error {
	answers := d.surveyAddresses(ctx, known, addresses)
	for _, other := range answers {
		if other.welcome != nil && other.welcome.ClusterId != known.Welcome.ClusterId {
			return newDifferentClustersError(answers[0], other)
		}
	}
	return nil
}

// SelectCluster returns the ID of the cluster that a new client with addresses uses, given its first connection.
// That cluster outranks every other one that answers; otherwise the error is ErrDifferentClusters. It is an unpromoted
// copy only if no silent address can be that of its source; otherwise the error is ErrUnpromotedCopy.
func (d Dialer) SelectCluster(ctx context.Context, known Handshake, addresses []string) (uint64, error) {
	return selectCluster(d.surveyAddresses(ctx, known, addresses))
}

func selectCluster(answers []surveyAnswer) (uint64, error) {
	for index := 1; index < len(answers); index++ {
		if answers[index].welcome.GetIsRestoring() { // it serves no application, and does not know its ancestors yet
			answers[index].welcome = nil
		}
	}
	selected := answers[0]
	for _, other := range answers {
		if other.welcome != nil && other.welcome.Outranks(selected.welcome) {
			selected = other
		}
	}
	cluster := selected.welcome
	for _, other := range answers {
		if other.welcome != nil && other.welcome.ClusterId != cluster.ClusterId && !cluster.Outranks(other.welcome) {
			return 0, newDifferentClustersError(selected, other)
		}
	}
	for _, other := range answers {
		if other.welcome == nil && cluster.IsUnpromotedCopy() && !other.isMemberOf(cluster) && !other.hasAnsweredLocally(answers) {
			return 0, fmt.Errorf("%w: %s is in a copy of cluster %016x, which may still run at %s; "+
				"list only the copy's servers, or run `%s` if the copy replaces that cluster",
				ErrUnpromotedCopy, selected.endpoint, cluster.ListAncestors()[0], other.address, cmdline.Format([]string{selected.address}, "cluster", "promote"))
		}
	}
	return cluster.ClusterId, nil
}

func newDifferentClustersError(first, second surveyAnswer) error {
	return fmt.Errorf("%w: %s is in cluster %016x, and %s in cluster %016x; list the servers of only one",
		ErrDifferentClusters, first.endpoint, first.welcome.ClusterId, second.endpoint, second.welcome.ClusterId)
}

// surveyAddresses returns the answer of known, followed by those of the endpoints of addresses. It dials only those
// that known does not list as members. A name that does not resolve has one answer, without an endpoint.
func (d Dialer) surveyAddresses(ctx context.Context, known Handshake, addresses []string) []surveyAnswer {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout+2*known.Duration)
	defer cancel()
	answers := []surveyAnswer{{known.Address, known.Conn.RemoteAddr().String(), known.Welcome}}
	knownEndpoint := answers[0].endpoint
	isKnown := func(address string) bool {
		return address == knownEndpoint || slices.Contains(known.Welcome.Addresses, address)
	}
	others := slices.DeleteFunc(slices.Clone(addresses), isKnown)
	var mutex sync.Mutex
	isResolved := map[string]bool{}
	_ = visitEndpoints(ctx, others, func(ctx context.Context, address, endpoint string) error { // which never fails
		answer := surveyAnswer{address, endpoint, known.Welcome}
		if !isKnown(endpoint) {
			answer.welcome = d.fetchWelcome(ctx, address, endpoint)
		}
		mutex.Lock()
		defer mutex.Unlock()
		answers, isResolved[address] = append(answers, answer), true
		return nil
	})
	for _, address := range others {
		if !isResolved[address] {
			answers = append(answers, surveyAnswer{address: address})
		}
	}
	return answers
}

// fetchWelcome returns nil if the server does not accept a connection, or has no cluster.
func (d Dialer) fetchWelcome(ctx context.Context, address, endpoint string) *wire.Welcome {
	handshake, err := d.dialEndpoint(ctx, address, endpoint)
	if err != nil {
		return nil
	}
	handshake.Close()
	if handshake.Welcome.ClusterId == 0 {
		return nil
	}
	return handshake.Welcome
}
