package txn

import "context"

type waiverKey struct{}

// WaiveMaintenance returns a context whose transactions with AllowSystemKeys commit only where an application's would, even
// in a maintenance session. The leaders check that at the vote, so it holds however long the caller has been paused (R1).
func WaiveMaintenance(ctx context.Context) context.Context {
	return context.WithValue(ctx, waiverKey{}, true)
}

func (t *Tx) waivesMaintenance() bool {
	return t.options.AllowSystemKeys && t.ctx.Value(waiverKey{}) != nil
}
