package scheduler

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// The reported load covers between one and two usageWindow.
const usageWindow = 3 * time.Second

// usageTable has the clients that have finished a request in the current or the previous window.
type usageTable struct {
	clients                      []*clientUsage
	previousStartedAt, startedAt time.Duration
}

type clientUsage struct {
	principal, address string
	previous, current  usage
}

type usage struct {
	requestCount         int
	cost, backgroundCost time.Duration
}

func (t *usageTable) record(client *clientUsage, cost time.Duration, isBackground bool) {
	if client.previous.requestCount+client.current.requestCount == 0 {
		t.clients = append(t.clients, client)
	}
	client.current.requestCount++
	if client.current.cost += cost; isBackground {
		client.current.backgroundCost += cost
	}
}

func (t *usageTable) advance(now time.Duration) {
	if now-t.startedAt < usageWindow {
		return
	}
	t.previousStartedAt, t.startedAt = t.startedAt, now
	t.clients = slices.DeleteFunc(t.clients, func(client *clientUsage) bool {
		client.previous, client.current = client.current, usage{}
		return client.previous.requestCount == 0
	})
}

func (t *usageTable) listLoads(now time.Duration) []*wire.PrincipalLoad {
	duration := max(now-t.previousStartedAt, time.Second)
	loads := make([]*wire.PrincipalLoad, len(t.clients))
	for i, client := range t.clients {
		cores := divide(client.previous.cost+client.current.cost, duration)
		loads[i] = &wire.PrincipalLoad{
			Principal: client.principal, Cores: cores, TopClient: client.address, TopClientCores: cores,
			RequestsPerSecond: float64(client.previous.requestCount+client.current.requestCount) / duration.Seconds(),
			BackgroundCores:   divide(client.previous.backgroundCost+client.current.backgroundCost, duration),
		}
	}
	return workcost.MergeLoads(loads)
}
