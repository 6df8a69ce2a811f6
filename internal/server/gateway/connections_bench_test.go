package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// BenchmarkConnections reports the commits of closed loops on one server's HTTP port. Use -benchtime 8x.
func BenchmarkConnections(b *testing.B) {
	// A connection needs about 40 KiB.
	config := devcluster.Config{ServerCount: 3, FaultTolerance: 1, MemoryBytes: 2 << 30}
	url := clustertest.Start(b, config).GetURL(0) + "/v1/commit"
	for _, connectionCount := range []int{500, 5000} {
		b.Run(fmt.Sprint(connectionCount), func(b *testing.B) {
			client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount}}
			defer client.CloseIdleConnections()
			var commitCount, errorCount atomic.Int64
			var isStopped atomic.Bool
			var workers sync.WaitGroup
			for worker := range connectionCount {
				body := fmt.Sprintf(`{"operations": [{"put": {"key": "worker/%d", "value": "x"}}]}`, worker)
				workers.Go(func() {
					for !isStopped.Load() {
						if err := postCommit(client, url, body); err == nil {
							commitCount.Add(1)
						} else if errorCount.Add(1)%1000 == 1 {
							b.Log(err)
						}
					}
				})
			}
			time.Sleep(3 * time.Second)
			initialCount := commitCount.Load()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(float64(commitCount.Load()-initialCount)/b.Elapsed().Seconds(), "commits/s")
			b.ReportMetric(float64(errorCount.Load()), "errors")
			isStopped.Store(true)
			workers.Wait()
		})
	}
}

func postCommit(client *http.Client, url, body string) error {
	response, err := client.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	return errors.Join(err, response.Body.Close())
}
