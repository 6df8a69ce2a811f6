package controller

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// survey asks each server for its status at most once. A request that checks its precondition again, on a
// newer layout, therefore does not wait again for a server that is silent.
type survey struct {
	callServers func(context.Context, []*wire.ServerInfo, *wire.AdminRequest) map[uint32]*wire.AdminResponse
	reports     map[uint32]*wire.AdminResponse // by server ID; nil if the server has not answered
	addresses   map[uint32]string              // by server ID: where it was asked
}

func (c *Controller) newSurvey() *survey {
	return &survey{callServers: c.callServers, reports: map[uint32]*wire.AdminResponse{}, addresses: map[uint32]string{}}
}

// collectReports returns the reports of the members of layout.
func (s *survey) collectReports(ctx context.Context, layout *wire.Layout) map[uint32]*wire.AdminResponse {
	unasked := filterMembers(layout, func(id uint32) bool { return s.addresses[id] != layout.FindServer(id).Address })
	responses := s.callServers(ctx, unasked, &wire.AdminRequest{GetStatus: true})
	for _, server := range unasked {
		s.addresses[server.Id] = server.Address
		s.reports[server.Id] = responses[server.Id]
	}
	return s.reports
}
