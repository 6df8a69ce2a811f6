package gateway_test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dalmoor-freight/qgraph"
	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// benchmarkedInterface writes value to all keys, or reads them, in one transaction.
type benchmarkedInterface struct {
	name  string
	write func(keys []string, value string) error
	read  func(keys []string) error
}

// BenchmarkInterfaces times one call at a time through each interface, without TLS, and with TLS and a token.
func BenchmarkInterfaces(b *testing.B) {
	for _, hasTLS := range []bool{false, true} {
		b.Run(fmt.Sprintf("tls=%v", hasTLS), func(b *testing.B) {
			local := clustertest.Start(b, devcluster.Config{ServerCount: 5, ShardCount: 32, CPUCount: 2, TLS: hasTLS})
			interfaces := listInterfaces(b, local)
			for _, input := range []struct {
				name                    string
				objectCount, valueBytes int
			}{{"1x200B", 1, 200}, {"1000x200B", 1000, 200}, {"1x1MB", 1, 1_000_000}} {
				keys, value := make([]string, input.objectCount), createText(input.valueBytes)
				for index := range keys {
					keys[index] = fmt.Sprintf("%s/%d", input.name, index)
				}
				for _, each := range interfaces {
					if each.name == "CLI" && len(keys) > 1 {
						continue // get and put take one key
					}
					b.Run(input.name+"/write/"+each.name, func(b *testing.B) { measureCalls(b, local, func() error { return each.write(keys, value) }) })
					b.Run(input.name+"/read/"+each.name, func(b *testing.B) { measureCalls(b, local, func() error { return each.read(keys) }) })
				}
			}
		})
	}
}

func createText(byteCount int) string {
	var text strings.Builder
	for text.Len() < byteCount {
		text.WriteString(rand.Text())
	}
	return text.String()[:byteCount]
}

// measureCalls reports the median latency, and the CPU time per call of the client and of all servers.
func measureCalls(b *testing.B, local *devcluster.Cluster, call func() error) {
	readCPUMicroseconds := func() (client, servers float64) {
		report, err := local.GetStatus(b.Context())
		requireNoError(b, err)
		for _, server := range report.Servers {
			servers += float64(server.Counters["cpu_microseconds"])
		}
		for _, processes := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var usage syscall.Rusage
			requireNoError(b, syscall.Getrusage(processes, &usage))
			client += float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
		}
		return client, servers
	}
	var latencies []time.Duration
	clientBefore, serversBefore := readCPUMicroseconds()
	for b.Loop() {
		start := time.Now()
		requireNoError(b, call())
		latencies = append(latencies, time.Since(start))
	}
	client, servers := readCPUMicroseconds()
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric((client-clientBefore)/1000/float64(b.N), "client-cpu-ms")
	b.ReportMetric((servers-serversBefore)/1000/float64(b.N), "server-cpu-ms")
}

func listInterfaces(b *testing.B, local *devcluster.Cluster) []benchmarkedInterface {
	user, address := caller{url: local.GetURL(0)}, local.GetAddresses()[0]
	flags := []string{"--address", address}
	if issuer := local.GetIssuer(); local.GetClientTLS() != nil {
		var err error
		user.tls, err = auth.LoadClientTLS(issuer.GetTrustPath(), "")
		requireNoError(b, err)
		user.token, err = issuer.IssueToken("benchmark", auth.Rights{Write: []string{""}}, time.Hour)
		requireNoError(b, err)
		flags = append(flags, "--tls-ca", issuer.GetTrustPath(), "--token", user.token)
	}
	client, err := qgraph.Connect(b.Context(), qgraph.Config{Addresses: []string{address}, TLS: user.tls, Token: user.token, CacheBytes: -1})
	requireNoError(b, err)
	b.Cleanup(func() { _ = client.Close() })
	return []benchmarkedInterface{
		newGoInterface(b, client),
		newConnectInterface(b, "gRPC", user.newGRPCClient(b)),
		newConnectInterface(b, "HTTP", qgraphv1.NewGraphServiceClient(user.newHTTPClient(b, false), user.url, connect.WithProtoJSON())),
		newCommandInterface(clustertest.BuildBinary(b), flags),
	}
}

func newGoInterface(b *testing.B, client *qgraph.Client) benchmarkedInterface {
	write := func(keys []string, value string) error {
		return client.Update(b.Context(), func(tx *qgraph.Tx) error {
			for _, key := range keys {
				if err := tx.Put(key, []byte(value)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	read := func(keys []string) error {
		return client.View(b.Context(), func(tx *qgraph.Tx) error { _, err := tx.GetMany(keys...); return err })
	}
	return benchmarkedInterface{"Go", write, read}
}

func newConnectInterface(b *testing.B, name string, client qgraphv1.GraphServiceClient) benchmarkedInterface {
	write := func(keys []string, value string) error {
		request := new(qgraphv1.CommitRequest)
		for _, key := range keys {
			request.Operations = append(request.Operations, newPut(key, value))
		}
		_, err := client.Commit(b.Context(), request)
		return err
	}
	read := func(keys []string) error {
		_, err := client.Get(b.Context(), &qgraphv1.GetRequest{Keys: keys})
		return err
	}
	return benchmarkedInterface{name, write, read}
}

func newCommandInterface(binary string, flags []string) benchmarkedInterface {
	run := func(input string, arguments ...string) error {
		command := exec.Command(binary, append(arguments, flags...)...)
		command.Stdin = strings.NewReader(input)
		_, err := command.Output()
		return err
	}
	write := func(keys []string, value string) error { return run(value, "put", keys[0], "--stdin") }
	return benchmarkedInterface{"CLI", write, func(keys []string) error { return run("", "get", keys[0]) }}
}
