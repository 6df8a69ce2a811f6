package transport

import (
	"maps"
	"strings"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// addressBook has the layout, and the addresses that servers have declared and that the layout lacks so far.
// Changing the layout takes a transaction, which cannot commit until the servers have found each other.
type addressBook struct {
	mutex    sync.Mutex
	layout   *wire.Layout
	declared map[uint32]string // by server ID; each was heard from that server itself
}

func (b *addressBook) getLayout() *wire.Layout {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.layout
}

// setLayout drops the declared addresses of the servers whose address layout changes.
func (b *addressBook) setLayout(layout *wire.Layout) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.declared, func(server uint32, _ string) bool {
		return layout.FindServer(server).GetAddress() != b.layout.FindServer(server).GetAddress()
	})
	b.layout = layout
}

// recordAddress stores the address that server has declared, and reports whether it is new.
func (b *addressBook) recordAddress(server uint32, address string) (isNew bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case address == "" || address == b.declared[server] || len(b.declared) >= maxPeerCount:
		return false
	case address == b.layout.FindServer(server).GetAddress():
		delete(b.declared, server)
		return false
	}
	b.declared[server] = strings.Clone(address)
	return true
}

// listAddresses returns the addresses at which server may be: none, one or two.
func (b *addressBook) listAddresses(server uint32) (addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, address := range []string{b.layout.FindServer(server).GetAddress(), b.declared[server]} {
		if address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// copyLatestAddresses returns the most recent address of each server that is not forgotten, by server ID.
func (b *addressBook) copyLatestAddresses() map[uint32]string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	addresses := map[uint32]string{}
	for _, server := range b.layout.Servers {
		addresses[server.Id] = server.Address
	}
	maps.Copy(addresses, b.declared)
	maps.DeleteFunc(addresses, func(server uint32, _ string) bool { return b.layout.IsRemoved(server) })
	return addresses
}
