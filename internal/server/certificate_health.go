package server

// checkCertificate returns an error if other servers refuse this one's certificate for a new connection.
func (s *Server) checkCertificate() error {
	if s.config.Authenticator == nil {
		return nil
	}
	addresses := []string{s.GetAddress()}
	if entry := s.GetLayout().FindServer(s.GetID()); entry != nil {
		addresses = append(addresses, entry.Address)
	}
	return s.config.Authenticator.CheckCertificate(addresses)
}

// checkCertificateHealth precedes each tick.
func (i *instance) checkCertificateHealth() {
	err := i.server.checkCertificate()
	if err != nil && !i.node.HasInvalidCertificate() {
		i.server.logger.Error("this server's certificate is invalid, so it opens and accepts no connection", "error", err)
	}
	i.node.SetCertificateValid(err == nil)
}
