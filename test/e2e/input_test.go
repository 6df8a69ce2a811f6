package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestInputIsHonouredOrRefused(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4})
	address := formatAddressFlag(local)
	writeInput := func(text string) string {
		path := filepath.Join(t.TempDir(), "input")
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	t.Run("quoted CRLF", func(t *testing.T) {
		expectSuccess(t, "import", address, writeInput("key,value\r\ncrlf,\"a\r\nb\"\r\n"))
		expectOutput(t, "a\r\nb", "get", "--raw", address, "crlf")
	})
	for message, arguments := range map[string][]string{
		"--format postgres": {writeInput("key\tref:depot\na\t\\N\n")},
		"no row has":        {writeInput(`{"key":"a","depot":7}`), "--ref-field=dpot"},
		"given twice":       {writeInput("a,b\n1,2\n"), "--key-field=a", "--key-field=b"},
		"duplicate key":     {writeInput("key,ref:load\nt1,s1\nt1,s2\n")},
		"lone surrogate":    {writeInput(`{"key":"a\ud83d"}`)},
	} {
		t.Run(message, func(t *testing.T) { expectFailure(t, message, append([]string{"import", address}, arguments...)...) })
	}
	t.Run("deletion from watch", func(t *testing.T) {
		deletion := expectSuccess(t, "watch", address, "--json", "--frames=1", "absent")
		expectSuccess(t, "put", address, "absent", "value")
		expectSuccess(t, "import", address, writeInput(deletion))
		expectOutput(t, deletion, "watch", address, "--json", "--frames=1", "absent")
	})
	t.Run("live traversal", func(t *testing.T) {
		expectSuccess(t, "import", address, writeInput(`{"key":"live/a","value":"x","refs":[{"label":"next","key":"live/b"}],"counters":{"n":2}}`))
		expectOutput(t, "live/a\t\"x\"\nlive/b\tabsent\nlive/a\tn=2\nlive/b\tn=0\n\n",
			"watch", address, "--frames=1", "--depth=1", "--label=next", "--counter=n", "live/a")
	})
	t.Run("live range", func(t *testing.T) {
		expectSuccess(t, "import", address, writeInput("key,value\n{r}/1,x\n{r}/2,y\n{r}/3,z\n"))
		expectOutput(t, "\t{r}/3\t{r}/2\n{r}/2\t\"y\"\n{r}/3\t\"z\"\n\n", "watch", address, "--frames=1", "--prefix={r}/", "--reverse", "--limit=2")
	})
	t.Run("CSV round trip", func(t *testing.T) {
		lines := []string{
			`{"key":"csv/ a\r ","value":" \\N\"\r\n,\u0000","refs":[{"label":"","key":"NA"}],"counters":{"a\"":-1}}` + "\n",
			`{"key":"csv/binary","value_base64":"/wAB","counters":{}}` + "\n", `{"key":"csv/empty","value":"","counters":{}}` + "\n",
			`{"key":"csv/null","value":"\\N","counters":{}}` + "\n",
		}
		path := filepath.Join(t.TempDir(), "export.csv")
		expectSuccess(t, "import", address, writeInput(strings.Join(lines, "")))
		expectSuccess(t, "export", address, "--prefix=csv/", path)
		expectSuccess(t, "import", address, "--format=csv", "--key-prefix=copy/", path)
		exported := strings.ReplaceAll(expectSuccess(t, "export", address, "--prefix=copy/"), "copy/", "")
		if actual := slices.Sorted(strings.Lines(exported)); !slices.Equal(actual, lines) {
			t.Errorf("got %q, expected %q", actual, lines)
		}
	})
	t.Run("shape of an existing cluster", func(t *testing.T) {
		expectFailure(t, "the existing cluster has 4", "init", address, "--shards=8", "--fault-tolerance=0")
	})
	t.Run("lone surrogate over HTTP", func(t *testing.T) {
		for key, expected := range map[string]int{`a\ud83d`: 400, `a\ude00b`: 400, "a\xed\xa0\xbd": 400, `a\ud83d\ude00`: 200} {
			body := strings.NewReader(`{"operations":[{"put":{"key":"` + key + `","value":"v"}}]}`)
			response, err := http.Post(local.GetURL(0)+"/v1/commit", "application/json", body)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			if response.StatusCode != expected {
				t.Errorf("key %q: got status %d, expected %d", key, response.StatusCode, expected)
			}
		}
	})
	t.Run("write errors", func(t *testing.T) {
		readOnly, err := os.Open(writeInput(""))
		requireNoError(t, err)
		defer readOnly.Close()
		expectSuccess(t, "put", address, "a", "value")
		for _, commandLine := range []string{"get a", "get a --json", "watch a", "export", "export --format=csv", "backup -", "status", "verify"} {
			command := exec.CommandContext(newStepContext(t), clustertest.BuildBinary(t), append(strings.Fields(commandLine), address)...)
			var stderr strings.Builder
			command.Stdout, command.Stderr = readOnly, &stderr
			if err := command.Run(); err == nil || !strings.Contains(stderr.String(), "write /dev/stdout") {
				t.Errorf("qgraph %s: got %v and %q, expected a write error", commandLine, err, &stderr)
			}
		}
	})
}

func TestReusedDataDirectoryRefusesAnotherShape(t *testing.T) {
	arguments := []string{
		"bench", "churn", "--servers=1", "--fault-tolerance=0", "--server-memory=256MiB", "--data-dir", t.TempDir(),
		"--warm-up=0s", "--duration=100ms", "--concurrency=1",
	}
	expectSuccess(t, append(arguments, "--shards=2")...)
	expectFailure(t, "--shards is 4, but the existing cluster has 2", append(arguments, "--shards=4")...)
}
