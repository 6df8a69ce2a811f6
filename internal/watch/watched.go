package watch

// IsWatched reports whether shard has a subscription. Lanes may call it in parallel.
func (p *Publisher) IsWatched(shard uint32) bool { return p.shards[shard] != nil }
