package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The functions in this file change the layout that they are given, and leave its version alone.

// maxServerCount keeps an encoded layout within the size limit of one object.
const maxServerCount = 2048

// FindServer returns the server with the given name, or an error that lists the names.
func FindServer(layout *wire.Layout, name string) (*wire.ServerInfo, error) {
	if server := layout.FindServerByName(name); server != nil {
		return server, nil
	}
	var names []string
	for _, server := range layout.Servers {
		names = append(names, server.Name)
	}
	return nil, fmt.Errorf("the cluster has no server %q; its servers are %s", name, strings.Join(names, ", "))
}

// AddServer enters a server in the directory. A member with the same name keeps its ID and its
// replicas, and takes the new addresses and zone. A forgotten server gives up its name and address.
// A member may take the address of another, which has moved too and will record its own.
func AddServer(layout *wire.Layout, joining *wire.ServerInfo) error {
	if joining.Name == "" || joining.Address == "" {
		return errors.New("a joining server needs a name and an address")
	}
	member := layout.FindServerByName(joining.Name)
	isMember := member != nil && !layout.IsForgotten(member.Id)
	for _, server := range layout.Servers {
		switch {
		case server.Name != joining.Name && server.Address != joining.Address:
		case layout.IsForgotten(server.Id):
			server.Name, server.Address, server.HttpAddress = fmt.Sprintf("%s#%d", server.Name, server.Id), "", ""
		case !isMember:
			return fmt.Errorf("address %s belongs to server %s: start this server with that name, or forget that server first", server.Address, server.Name)
		}
	}
	server := layout.FindServerByName(joining.Name)
	if server == nil {
		if len(layout.Servers) >= maxServerCount {
			return fmt.Errorf("the cluster has %d servers, which is the limit", len(layout.Servers))
		}
		server = &wire.ServerInfo{Id: findLastID(layout) + 1, Name: joining.Name}
		layout.Servers = append(layout.Servers, server)
		layout.NewServers = append(layout.NewServers, server.Id)
	}
	server.Address, server.HttpAddress, server.Zone = joining.Address, joining.HttpAddress, joining.Zone
	return nil
}

func findLastID(layout *wire.Layout) uint32 {
	return max(layout.LastServerId, layout.Servers[len(layout.Servers)-1].Id)
}

// SetDraining marks or unmarks the named servers for draining. It refuses to leave fewer than 2F+1
// servers that are live according to cluster.
func SetDraining(layout *wire.Layout, names []string, isDraining bool, cluster Cluster) error {
	for _, name := range names {
		server, err := FindServer(layout, name)
		if err != nil {
			return err
		}
		server.Draining = isDraining
	}
	var remaining, down []string
	for _, server := range layout.Servers {
		switch {
		case server.Draining || layout.IsForgotten(server.Id):
		case cluster.isLive(layout, server.Id):
			remaining = append(remaining, server.Name)
		default:
			down = append(down, server.Name)
		}
	}
	if !isDraining || len(remaining) >= layout.CountReplicas() {
		return nil
	}
	advice := "add a server first"
	if len(down) > 0 {
		advice = "start " + strings.Join(down, ", ") + " or " + advice
	}
	return fmt.Errorf("draining %s would leave %d live servers, but each shard needs %d replicas: %s",
		strings.Join(names, ", "), len(remaining), layout.CountReplicas(), advice)
}

// RemoveServer deletes a server that holds no replica from the directory. Its ID is never reused.
func RemoveServer(layout *wire.Layout, id uint32) {
	layout.LastServerId = findLastID(layout)
	layout.Servers = slices.DeleteFunc(layout.Servers, func(server *wire.ServerInfo) bool { return server.Id == id })
	layout.NewServers = Subtract(layout.NewServers, []uint32{id})
}

// AddForgotten adds ids to the forgotten servers.
func AddForgotten(layout *wire.Layout, ids ...uint32) {
	layout.Forgotten = slices.Compact(slices.Sorted(slices.Values(slices.Concat(layout.Forgotten, ids))))
}
