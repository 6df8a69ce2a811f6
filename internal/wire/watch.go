package wire

const (
	// MaxWatchTargets is the most keys and prefixes that one watch has.
	MaxWatchTargets = 10_000
	// WatchWindow is how far a watch's frames may run ahead of the position that its client has
	// reported. A frame advances the position by one, plus one per WatchPositionBytes.
	WatchWindow        = 64
	WatchPositionBytes = 16 << 10
)
