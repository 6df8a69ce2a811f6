package wire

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
