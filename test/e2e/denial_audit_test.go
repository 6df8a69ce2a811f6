package e2e

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestAuditLogHasDenialsThatDependOnStoredData(t *testing.T) {
	c := startTLSCluster(t)
	issuer := c.GetIssuer()
	expectSuccess(t, c.addAdminFlags("changes", "enable")...)
	for _, name := range []string{"billing", "search"} {
		expectSuccess(t, c.addAdminFlags("changes", "consumer", "create", name, "--prefix", "depot/")...)
	}
	expectSuccess(t, c.addAdminFlags("index", "create", "by-colour", "--prefix", "truck/", "--field", "colour")...)
	expectSuccess(t, c.addAdminFlags("put", "depot/1", "{}", "--ref", "truck=truck/1")...)
	token, err := issuer.IssueToken("carol", auth.Rights{Read: []string{"depot/"}}, time.Hour)
	requireNoError(t, err)
	var expectedRecords []*regexp.Regexp
	for expected, arguments := range map[string][]string{
		"billing":               {"changes", "consumer", "delete", "billing"},
		"search":                {"changes", "consumer", "reset", "search", "--prefix", "depot/"},
		"the changes of prefix": {"changes", "consumer", "create", "trucks", "--prefix", "truck/"},
		"the query needs":       {"watch", "--index", "by-colour"},
		"the live query":        {"watch", "depot/1", "--depth", "1"},
	} {
		expectFailure(t, expected, append(arguments, "--address", c.GetAddresses()[0], "--tls-ca", issuer.GetTrustPath(), "--token", token)...)
		expectedRecords = append(expectedRecords, regexp.MustCompile("event=denied_request principal=carol .*"+expected))
	}
	waitUntil(t, func() (err error) {
		var logs []byte
		for _, server := range c.GetServers() { // a client may change its session server
			log, err := os.ReadFile(server.GetLogPath())
			requireNoError(t, err)
			logs = append(logs, log...)
		}
		for _, pattern := range expectedRecords {
			if !pattern.Match(logs) {
				err = errors.Join(err, fmt.Errorf("no audit record matches %q", pattern))
			}
		}
		return err
	})
}
