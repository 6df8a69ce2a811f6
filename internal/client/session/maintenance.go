package session

import "context"

type maintenanceKey struct{}

// WithMaintenance returns a context with which Connect sets Config.IsMaintenance and Config.ClusterID. It lets a command
// use the public client on a fenced cluster.
func WithMaintenance(ctx context.Context, clusterID uint64) context.Context {
	return context.WithValue(ctx, maintenanceKey{}, clusterID)
}
