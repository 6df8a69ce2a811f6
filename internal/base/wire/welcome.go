package wire

// NewWelcome returns the fields of the given server's Welcome that follow from the layout.
func (l *Layout) NewWelcome(server uint32) *Welcome {
	welcome := &Welcome{
		ClusterId: l.ClusterId, ShardCount: uint32(len(l.Shards)), Server: server,
		BinaryVersion: BinaryVersion, ClusterVersion: l.ClusterVersion, HasAdvisoryLocks: true, Term: l.ClusterRole.GetTerm(),
	}
	if l.IsUnpromotedCopy() {
		welcome.CopiedClusterIds = l.AncestorClusterIds
	} else {
		welcome.ReplacedClusterIds = l.AncestorClusterIds
	}
	for _, member := range l.Servers {
		if !member.Draining && !l.IsForgotten(member.Id) {
			welcome.Addresses = append(welcome.Addresses, member.Address)
			if member.HttpAddress != "" {
				welcome.HttpAddresses = append(welcome.HttpAddresses, member.HttpAddress)
			}
			if len(l.PreferredZones) > 0 && member.Zone == l.PreferredZones[0] {
				welcome.PreferredZone = welcome.PreferredZone.addServer(member)
			}
		}
	}
	return welcome
}

// addServer returns z, or a new list if that is nil.
func (z *ZoneServers) addServer(server *ServerInfo) *ZoneServers {
	if z == nil {
		z = &ZoneServers{}
	}
	if z.Ids, z.Addresses = append(z.Ids, server.Id), append(z.Addresses, server.Address); server.HttpAddress != "" {
		z.HttpAddresses = append(z.HttpAddresses, server.HttpAddress)
	}
	return z
}
