package controller

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (c *Controller) callServer(
	ctx context.Context, server *wire.ServerInfo, request *wire.AdminRequest,
) (*wire.AdminResponse, error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.Network.CallAdmin(ctx, server.Address, request)
}

// callServers sends request to servers concurrently, and returns the successful responses by server ID.
func (c *Controller) callServers(
	ctx context.Context, servers []*wire.ServerInfo, request *wire.AdminRequest,
) map[uint32]*wire.AdminResponse {
	responses, waits := make([]*wire.AdminResponse, len(servers)), make([]func(), len(servers))
	for index, server := range servers {
		waits[index] = c.Runtime.StartTask(ctx, func(ctx context.Context) {
			if response, err := c.callServer(ctx, server, request); err == nil {
				responses[index] = response
			}
		})
	}
	responsesByID := map[uint32]*wire.AdminResponse{}
	for index, wait := range waits {
		wait()
		if responses[index] != nil {
			responsesByID[servers[index].Id] = responses[index]
		}
	}
	return responsesByID
}

// callAll is callServers for every server of layout that is not forgotten.
func (c *Controller) callAll(
	ctx context.Context, layout *wire.Layout, request *wire.AdminRequest,
) map[uint32]*wire.AdminResponse {
	return c.callServers(ctx, filterMembers(layout, func(uint32) bool { return true }), request)
}

// filterMembers returns the servers of layout that are not forgotten, and whose ID isSelected accepts.
func filterMembers(layout *wire.Layout, isSelected func(id uint32) bool) (servers []*wire.ServerInfo) {
	for _, server := range layout.Servers {
		if !layout.IsForgotten(server.Id) && isSelected(server.Id) {
			servers = append(servers, server)
		}
	}
	return servers
}
