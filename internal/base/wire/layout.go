package wire

import "slices"

// IsRemoved reports whether the server has left the cluster for good: it was forgotten or drained.
func (l *Layout) IsRemoved(id uint32) bool {
	return l.IsForgotten(id) || id <= l.LastServerId && l.FindServer(id) == nil
}

// FindServerByName returns the server with the given name, or nil.
func (l *Layout) FindServerByName(name string) *ServerInfo {
	for _, server := range l.Servers {
		if server.Name == name {
			return server
		}
	}
	return nil
}

// FindServer returns the server with the given ID, or nil.
func (l *Layout) FindServer(id uint32) *ServerInfo {
	if position := l.FindPosition(id); position >= 0 {
		return l.Servers[position]
	}
	return nil
}

// FindPosition returns the index in Servers of the server with the given ID, or -1.
func (l *Layout) FindPosition(id uint32) int {
	position, found := slices.BinarySearchFunc(l.Servers, id, func(s *ServerInfo, id uint32) int { return int(s.Id) - int(id) })
	if !found {
		return -1
	}
	return position
}

// IsForgotten reports whether an operator has declared the server lost for good.
func (l *Layout) IsForgotten(id uint32) bool { return slices.Contains(l.Forgotten, id) }

// CountReplicas returns the size of a replica set, 2F+1.
func (l *Layout) CountReplicas() int { return 2*int(l.FaultTolerance) + 1 }

// IsFullyReplicated reports whether every server is in every shard's desired replica set.
func (l *Layout) IsFullyReplicated() bool { return len(l.Servers) <= l.CountReplicas() }
