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
		}
	}
	return welcome
}
