package status

import "fmt"

// Placement describes the last 5 to 10 seconds.
type Placement struct {
	// ShardsPerTransaction is the mean over the clients' commits, or 0 if there were none.
	ShardsPerTransaction float64 `json:"shards_per_transaction"`
	MovesPerSecond       float64 `json:"moves_per_second"`
}

func summarizePlacement(servers []Server) (placement Placement) {
	var commitCount, shardCount uint64
	for _, server := range servers {
		commitCount += server.Gauges["recent_client_commits"]
		shardCount += server.Gauges["recent_client_commit_shards"]
		windowMs := max(server.Gauges["recent_window_milliseconds"], 1)
		placement.MovesPerSecond += 1000 * float64(server.Gauges["recent_objects_moved"]) / float64(windowMs)
	}
	placement.ShardsPerTransaction = float64(shardCount) / float64(max(commitCount, 1))
	return placement
}

func (p Placement) formatText() string {
	if p.ShardsPerTransaction == 0 {
		return fmt.Sprintf("no recent commit, %.0f moves/s", p.MovesPerSecond)
	}
	return fmt.Sprintf("%.2f shards per transaction, %.0f moves/s", p.ShardsPerTransaction, p.MovesPerSecond)
}
